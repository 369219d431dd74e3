# One gateway that refused stopped all publishing

**Found** by an independent test of the stores. One gateway of two answered 403, as one with a wrong clock does, and nothing was published.

**Cause.** A refusal counted as the bucket's final answer, so every second call failed.

**Fix.** A refused call goes to each other gateway. The one that refused is avoided only if another then does better, so a full bucket rests no gateway.

**Tests.** `S3Faults.AGatewayThatRefusesIsAvoidedWhileAnotherWorks` and `ARefusalOfAllGatewaysRestsNone`. Both fail without the fix.

**Cost.** A true refusal takes one request for each gateway, and a timeout for each that hangs.
