# A drain could publish a sound plug-in as crashed

**Found** by an independent test of the clients. SIGTERM to all of a helper's processes, as `scancel` and systemd send it, left "crashed with signal 15" in a step for good.

**Cause.** Any end of a plug-in's process was the plug-in's failure. So was a process that could not be started, for want of descriptors or memory.

**Fix.** Those that come from outside are interruptions: the share goes to another helper, and a merge is tried again, also by the other assemblers. A plug-in
can cause the same itself, such as by drawing the kernel's out-of-memory killer, so an assembler's fourth attempt records it.

**Tests.** `test_a_plugin_that_is_ended_from_outside_runs_again`, for a share and a merge, and the "die" cases of `test_a_step_with_faulty_plugins_still_publishes`.

**Cost.** A plug-in that is always killed delays each of its steps by about two seconds.

**Not taken.** Ignoring SIGTERM in the plug-in's process leaves the moment of its start, and the other causes.
