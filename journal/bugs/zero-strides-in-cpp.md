# A C++ array with no strides published the memory after its value

**Found by** an independent test of the clients, after a lead from reading the code.

**Cause.** To the C interface, strides that are all 0 stand for a contiguous array. Python allowed for that, and C++ did not.

**Fix.** `Array` refuses them, unless it has at most one cell. Python repeats the value along a row, but a C++ `Array` is only a view, and owns no memory.

**Test.** `Cpp.StridesThatAreAllZeroAreRefused`. Programs must be rebuilt to get the fix.
