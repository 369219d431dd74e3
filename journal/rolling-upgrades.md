# Upgrading under running jobs

**Problem.** Each release stopped every simulation, because programs of two wire versions refused each other. Messages were already MessagePack arrays whose readers skip extra fields. What stood in the way was the equality check, a permanent error for an unknown message, and signatures over whole structs.

## Who may talk to whom

| Option | Verdict |
|---|---|
| The handshake carries a range, and the acceptor picks a version | Every link would have a version that no code reads. What a helper may write is the pool's matter, since structs are passed on |
| The earlier program accepts any later one, which decides | A later acceptor can then only hang up. The earlier rank cannot tell that from a crash, and waits for ever |
| Versions that are at most one apart | Chosen. Both ends reach the same verdict from one byte. A release that cannot serve the last one raises the number by two |

## Where the level lives

It is kept as [the setting of failures](setting-of-failures.md) is: in etcd, restored from the pool file and the helpers' folders. It only rises, so the highest holds and no count of changes is needed.

A helper could take an empty etcd for a new pool, and give it its own level. That would finish an upgrade by accident when etcd is lost halfway, and shut out the earlier helpers with their blocks. So only `init` and `upgrade --finish` set a level. `test_an_emptied_etcd_does_not_finish_an_upgrade` holds that.

`--finish` reads the helpers' entries and then writes the level, and etcd's transactions are too small to make the write depend on a thousand entries. So an earlier helper can join in between. It ends as soon as it sees the level, and keeps its folder. That is a crash, which the pool bears. Draining it was the other choice, but it would then work on formats that it does not know.

## Checks

`tests/rolling` builds a next release from these sources, with a field in `Binding` and a new message. A binding is signed, and passes through ranks that drop the field.
Signing the whole struct again did not fail those tests, so a separate one holds the signatures of fixed values.

The bytes of messages come from samples whose values follow from their fields' names. With values by position, swapping two fields of one type would change no byte.
