# A handover forgot the seats of a large launch

**Found by** a tester of open leads.

**How it showed.** With 36,000 seats, 6 of 100 second programs were let into the run after its ledger had moved.

**Cause.** A roster handed over, and wrote to disk, at most 32,768 visits. One that 131,072 workers had filled noted no further claim either.

**Fix.** Those limits now hold only for visits that tell nothing new of a seat. Claims have room up to 262,144 visits, and past that a visitor is still refused if its seat has another holder.

**Tests.** `Roster.TheLargestLaunchKeepsEverySeatThroughAHandover` and `Roster.OneThatWorkersHaveFilledStillKeepsProgramsApart`.

**Cost.** About 40 bytes for each further rank in a handover.
