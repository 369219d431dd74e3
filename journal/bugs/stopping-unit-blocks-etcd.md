# A helper's unit that is stopping keeps etcd from starting

**Found by** the tester of installing and deploying.

**How it shows.** With etcd down, `systemctl stop` of a helper and then `systemctl start etcd` both wait, until the stop's 15 minutes end
and the helper is killed undrained.

**Cause.** The unit has `After=etcd.service`, and of two ordered units systemd ends a stop before it begins a start. The drain in turn waits
for etcd. `systemctl list-jobs` confirmed it.

**Fix.** The helper's unit is ordered after `tidepool-etcd.target`, and that after etcd. At shutdown all three stop, in that order. Otherwise the target has no job, so nothing waits.

**Test.** `test_etcd_can_be_started_while_a_helpers_unit_is_stopping`, `test_helpers_are_still_ordered_after_etcd`. The tester's case passed under a real systemd.

**Cost.** One `systemctl stop` of both no longer stops the helpers first.
