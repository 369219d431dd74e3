# In two tests, a paused helper never came back

**Seen** once, in `test_soak[6]` and `test_paused_until_replaced_and_then_for[60]` of one run of CI. Neither helper logged anything, and each test then passed six runs of six.

**The likeliest cause.** The shell that had started CI in the background exited at about that moment. That orphans the process group, and the kernel hangs up an orphaned group that has a stopped member.
Doing the same by hand ended stopped children in just that way. The real case cannot be checked.

**Fix.** None in the product, where a helper that is hung up is one that is killed. Start CI in the foreground, or with `setsid`.
