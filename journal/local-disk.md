# The journal on a helper's disk

Every record is synced twice before a rank hears STAGED, so CPU for each byte matters; every COMMIT waits for
a 100-byte vote, so latency does too. Figures are medians of three alternating runs on ext4, on a 32-core AMD
EPYC VM that was busy with other work.

## Direct or buffered

`journal_bench FOLDER 1000000 4 48 1.5`, checksum included:

| Variant | CPU-s/GB |
|---|---|
| Through the page cache (212965c) | 0.39 |
| `O_DIRECT` from a 2 MiB buffer of small pages (747e599) | 0.34 |
| **`O_DIRECT` from one huge page** (187d7e7) | 0.25 |

Throughput was 0.5 to 1.6 GB/s, and followed the disk's other load and not the variant. The guess was that
`O_DIRECT` alone would be far cheaper. It was not: it still needs one copy to align the data, and only with the
huge page was the gain clear. Vote journals do without that page, which would cost each helper 2 MiB.

## Votes

`journal_bench FOLDER 100 1 1000000 1`:

| Variant | Median latency, ms | CPU an append, µs |
|---|---|---|
| Direct, each group growing the file | 0.52 | 209 |
| **Direct, with 256 KiB of zeros written ahead** | 0.32 | 147 |
| Buffered, with the zeros | 0.27 | 150 |

The last two are within the noise, so votes share the records' code. The 99th percentile ranged from 1.5 to
30 ms and told nothing.

## No segment header

A header with the version and salt would be one sector whose loss costs a whole segment. They are in the file's
name instead. The salt matters because recovery scans through damaged entries, whose contents a user chose.

Recycled files are not cleared. Each entry carries a generation, and recovery keeps only a file's newest, so
old rounds do not come back. A segment whose entries have all been released restarts from its beginning even
if it is not full, which keeps a lightly loaded helper's file small.
