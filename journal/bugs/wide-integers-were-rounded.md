# 64-bit integers were rounded in xarray and Zarr

**Found** in the manual, as a stated limit, and by an independent test of the results. That test also saw chunks of 256 MiB for a small integer type.

**Cause.** A field became float64 so that a step without it could read as NaN, and xarray masks a fill value in float64. Chunks were sized before that widening.

**Fix.** The manifests' statistics tell whether a field has a value of 2^53 or more. If so it keeps its type: it is not masked, and without a fill value it gets its own axis of steps. Other fields are as before. Chunks are sized by the exported type.

**Tests.** `test_64_bit_integers_are_never_rounded` and `test_chunks_of_widened_integers_keep_to_the_limit`. Both fail without the fix.

**Cost.** Such a field's layout depends on its values. A marker for absent steps was rejected, since every number may be data.
