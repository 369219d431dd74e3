# Where a helper is reached

A helper compared its host's name with the seeds' as text. At a centre whose seeds name the fast network (`node1-ib`), it matched none, took a random port and advertised the management name, so no rank reached the pool. It also listened on IPv4 only, and a name's first address used up the whole 5 s of a connection.

## Options

| | Why not, or why |
|---|---|
| Only an option, `--interface` | It is there, but the default would stay wrong. |
| A warning if no seed is this machine | Most helpers of an elastic pool are no seed. |
| Advertise every address | Each uplink would race them for each helper, and could settle on the slow network. |
| **Resolve the seeds, and ask the kernel for the route to them** | Chosen. The seeds are the one thing that the operator has said about where ranks reach the pool. |

The machine's name is kept where it resolves to that address, since people read it in `status`. Debian maps a machine's own name to 127.0.1.1, which says nothing of what others see, so such a name is used only if a seed has it.

A wrong first try took the route to the seeds' first address. With a seed whose IPv6 address is silent, a helper then advertised its own IPv6 address, on the very network that may be filtered. It now prefers its name, and then IPv4.

## Several addresses

A link starts its next address after 250 ms and keeps the first that connects. That alone would add 250 ms to every new link, out of a block's 2 s, so the resolver puts the winner first from then on.

## Locks

`flock` and `fcntl` failures were all read as "somebody holds it". Only `EWOULDBLOCK` means that, and the others now name the file system.
