# Holding records that their sender places

The helper that staged a record used to make its second copy, so it named the record, knew its partner and packed it. Now a sender places both
copies and may hedge either. A holder learns who else has a record only after it is synced, from a user's process, or never.

## What a holder believes

| Option | Outcome |
|---|---|
| The record comes with its partner's name | Not built. The partner is not known yet: each copy goes to whoever has room first |
| Drop a record that is never placed | Loses data. The sender can die between the commit and its word. The model breaks `P1_saved` with `DROP=UNPLACED_IS_KEPT` |
| Learn the holders from the votes | Not built. Only ledger members have them, and repair must not wait for those |
| **The sender's word chooses who writes first, and nothing else** | Chosen. A wrong or missing word costs a second copy in the store at worst |

Records are named by step, slot and digest, so a retry, a hedge and a repair that meet at one helper are one record. That made drains the risk: two drainers
could each count the other's copy. A drainer therefore refuses every record, even one that it has, and the model holds with two drainers on four helpers.

One task watches all partners, with one pass over the holdings every 2 s. There had been a task and a pass for each partner, when a helper had one or two.

## No shared packs

Teams of holders sent few records to one writer, for 0.02 to 0.05 files a block where there had been 0.10 to 0.36 ([few-files.md](few-files.md)). They cost two messages, a second
hop for up to a fifth of the bytes, and their own ways to fail. A run's set of helpers gives each holder enough records without moving any, so teams are gone.
Two things get worse: drainers write a file each for a half-built step, and a step of few blocks makes a file for each holder.
An early flush now passes over holders with under 20 records, which teams used to gather.

## What failed

Strays first waited 8 s under all conditions. In 2 of 10,000 seeds, with staging space for a few records, no send ended: each helper filled up with
first copies whose second the others had refused. A full helper now writes its strays at once.
