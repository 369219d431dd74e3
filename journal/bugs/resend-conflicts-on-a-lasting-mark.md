# A resend conflicts on a missing value of an earlier step

This is not fixed. Release 0.3.0 does not have it.

**Found** by a tester of the fixes. Step 0 gives a field's `missing_value`, and step 1 has a cell with that value in the other precision. A restarted program that sends step 1 again gets a conflict.

**Cause.** Since whole steps heed `missing_value`, a part's digest is of its cells after such twins are replaced. Only the connection that gave the mark knows it. Giving the attribute in each step avoids it.

**Test.** None yet.
