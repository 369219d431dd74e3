"""The pool is large enough that most helpers hear of etcd's changes from others, and those fail."""

import contextlib

from support.processes import wait_until

RELAYS = 16


def boot_with_followers(make_drill):
    """The relays, which are the oldest helpers, and a drill whose pool has four more."""
    drill = make_drill(RELAYS)
    relays = drill.site.running()
    drill.site.grow(4)
    await_watches(drill.site, RELAYS)
    return relays, drill.start_usual_load()


def await_watches(site, count):
    [etcd] = site.etcd
    wait_until(lambda: etcd.metric("etcd_debugging_mvcc_watcher_total") == count, what=f"{count} watches")


def test_a_relay_is_paused_while_helpers_join_and_drain(make_drill):
    relays, drill = boot_with_followers(make_drill)
    site = drill.site
    drill.await_burst()
    with relays[0].paused():
        site.drain(site.grow(2))
        site.await_state(relays[0], "silent")
        await_watches(site, RELAYS + 1)
    await_watches(site, RELAYS)
    drill.finish()


def test_every_relay_but_one_drains_at_once(make_drill):
    relays, drill = boot_with_followers(make_drill)
    drill.await_burst()
    drill.site.drain(relays[1:])
    await_watches(drill.site, len(drill.site.running()))
    drill.await_progress()
    drill.finish()


def test_a_helper_joins_while_every_relay_and_seed_is_paused(make_drill):
    relays, drill = boot_with_followers(make_drill)
    with contextlib.ExitStack() as pauses:
        for relay in relays:
            pauses.enter_context(relay.paused())
        [joiner] = drill.site.grow(1)
    drill.site.await_state(joiner, "active")
    drill.await_progress()
    await_watches(drill.site, RELAYS)
    drill.finish(one_fault=False)
