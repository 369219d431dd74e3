#include "ledger/fate.hpp"

namespace tp {

Fate fate_of(const LedgerPart& copy, Standing standing, const Directory& directory) {
  if (copy.run.name.empty()) return Fate::kSuperseded;  // A probe.
  const RunRef run = directory.run(copy.run);
  if (run && run->ledger.id == copy.config) return Fate::kCurrent;
  if (run && copy.pledged != ConfigId{} && run->ledger.id == copy.pledged) return Fate::kAwaited;
  if (copy.generation == 0) return Fate::kInDoubt;  // An earlier release wrote it.
  // Each run of one name counts its own generations.
  if (run && copy.origin.sequence && copy.origin.sequence != run->sequence) return Fate::kInDoubt;
  if (run && supersedes(run->ledger, copy)) return Fate::kSuperseded;
  if (standing != Standing::kIntact) return Fate::kInDoubt;
  // Revisions can be compared only within the life of one process.
  if ((run ? run->modified : directory.revision()) <= copy.base) return Fate::kAwaited;
  return copy.won ? Fate::kInDoubt : Fate::kSuperseded;
}

bool supersedes(const LedgerConfig& config, const LedgerPart& copy) {
  if (config.id == copy.config) return false;
  return config.generation > copy.generation || (config.generation == copy.generation && !copy.won);
}

bool has_living_member(const LedgerConfig& config, const Directory& directory) {
  return std::ranges::any_of(config.members,
                             [&](const Identity& member) { return directory.is_active(member.incarnation); });
}

}  // namespace tp
