# Profile flattens small layers

**Found by** a tester of values and analysis.

**How it shows.** The `profile` plug-in gives a mean of 0 for layers that are about 19 decades below the field's largest cell. One cell of 1e30 turns means of 300 into 0.

**Cause.** It sums all layers in fixed point, on the scale of the whole field.

**Not fixed.** It has no test yet.
