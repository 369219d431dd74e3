// Users move, copy and restore a run's folder, so nothing in it can judge the run's epochs: a restore would
// rewind the judge. The chain therefore lies apart, where nothing is ever removed, and no number is used
// twice. This is the only way to those files, and it reaches no others. Every call blocks.
//
//   .ledgers/UID/HOME-NUMBER            (a link)
//   .ledgers/UID/HOME-NUMBER.snapshot   (the ledger that was put away for that epoch)
//   .ledgers/UID/HOME.declaration       (so that the ledger can move while the folder is away)
//
// HOME is a hash of the run's name, since a copy under another name has the uid too, and a chain of its own.
#pragma once

#include "common/store/store.hpp"
#include "helper/node/entries.hpp"

namespace tp {

class ChainStore {
 public:
  ChainStore(Store& store, const RunId& run);

  // The highest link, which is durable, and at worst stale. Lower ones may be missing. Epoch 0 if there is
  // none.
  [[nodiscard]] Result<Epoch> head() const;
  // For a link that members have decided. One that was forced in its place stays, and outranks it.
  [[nodiscard]] Result<> record(const Epoch& link) const;
  // For a link that the store judges. Returns the one that counts.
  [[nodiscard]] Result<Epoch> decide(const Epoch& next) const;
  // Makes `later` the successor of `head`, whatever its number: a folder has brought it along, or it is
  // forced. It competes for the same key as any other successor. Returns the one that counts.
  [[nodiscard]] Result<Epoch> take_over(const Epoch& head, const Epoch& later) const;

  // The first for a number stays.
  [[nodiscard]] Result<> keep_snapshot(uint64_t number, const LedgerSnapshot& snapshot) const;
  [[nodiscard]] Result<LedgerSnapshot> snapshot(uint64_t number) const;

  [[nodiscard]] Result<> keep_declaration(const RunEntry& run) const;
  [[nodiscard]] Result<RunInfo> declaration() const;  // Abridged.

  [[nodiscard]] std::string link_key(uint64_t number) const;
  [[nodiscard]] std::string snapshot_key(uint64_t number) const;
  // The number in the key of one of this chain's links.
  [[nodiscard]] std::optional<uint64_t> number_of(std::string_view key) const;

 private:
  [[nodiscard]] std::string declaration_key() const;

  Store& store_;
  std::string folder_;
  std::string stem_;
};

}  // namespace tp
