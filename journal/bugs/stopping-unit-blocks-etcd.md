# A helper's unit that is stopping keeps etcd from starting

**Found by** the tester of installing and deploying.

**How it shows.** With etcd down, `systemctl stop` of a helper and then `systemctl start etcd` both wait, until the stop's 15 minutes end
and the helper is killed undrained.

**Cause.** The unit has `After=etcd.service`, and of two ordered units systemd ends a stop before it begins a start. The drain in turn waits
for etcd. `systemctl list-jobs` confirmed it.

**Not fixed.** No fix has been tried.

**Test.** `test_etcd_can_be_started_while_a_helpers_unit_is_stopping` in `tests/open_bugs/test_setting_up.py` is expected to fail. It runs
no systemd: it reads the unit's order, and applies it to a real helper and etcd.
