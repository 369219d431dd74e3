// The input is what an earlier release has left of a ledger: the entries of each helper's journal, the entry
// in etcd, the newest snapshot, records of members, the snapshot's generation, and its claims as bits.
#include "operator/migrate/traces.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  using namespace tp::migrate;
  using Input = std::tuple<std::vector<std::vector<OldPart>>, std::optional<OldEntry>, LedgerSnapshot,
                           std::vector<OldMembers>, uint64_t, uint8_t>;
  const Result<Input> input = deserialize<Input>(std::as_bytes(std::span(data, size)));
  if (!input) return 0;
  const auto& [journals, entry, snapshot, records, generation, claims] = *input;
  OldCopies copies;
  for (size_t i = 0; i < journals.size(); ++i) add_copies(copies, std::to_string(i), journals[i]);
  Traces traces{.store = {.newest = {generation, snapshot},
                          .currency = static_cast<Currency>(claims / 4 % 3),
                          .is_claimed = (claims & 1U) != 0,
                          .is_foreign = (claims & 2U) != 0},
                .entry = entry};
  for (const OldMembers& record : records) {
    traces.store.records.push_back({record, true});
    traces.store.successors[record.origin.id] = record;
  }
  if (!copies.empty()) traces.copies = copies.begin()->second;
  const Result<Finding> finding = weigh(traces);
  if (!finding) return 0;
  for (const Vote& vote : finding->ledger.votes)
    invariant(vote.ballot == kDecided && vote.step >= finding->ledger.published,
              "votes are decided and open");
  return 0;
}
