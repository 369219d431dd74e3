#include "helper/ledger/chain_store.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "helper/ledger/stored_file.hpp"

namespace tp {

ChainStore::ChainStore(Store& store, const RunId& run)
    : store_(store),
      folder_(fmt::format(".ledgers/{:016x}", static_cast<uint64_t>(run.uid))),
      stem_(fmt::format("{}/{:016x}", folder_, layout::folder_hash(run))) {}

std::string ChainStore::link_key(uint64_t number) const { return fmt::format("{}-{:012}", stem_, number); }
std::string ChainStore::snapshot_key(uint64_t number) const { return link_key(number) + ".snapshot"; }
std::string ChainStore::declaration_key() const { return stem_ + ".declaration"; }

std::optional<uint64_t> ChainStore::number_of(std::string_view key) const {
  return key.starts_with(stem_ + '-') ? layout::number_in(key.substr(stem_.size() + 1)) : std::nullopt;
}

Result<Epoch> ChainStore::head() const {
  const Result<std::vector<StoreEntry>> files = store_.list(folder_);
  if (!files) return fail(files.error());
  uint64_t highest = 0;
  for (const StoreEntry& file : *files) {
    if (!file.is_folder) highest = std::max(highest, number_of(folder_ + '/' + file.name).value_or(0));
  }
  if (highest == 0) return Epoch();
  return store_.sync(folder_).and_then(
      [&] { return read_stored<Epoch>(store_, link_key(highest), FileKind::kEpoch); });
}

Result<> ChainStore::record(const Epoch& link) const {
  const std::string key = link_key(link.number);
  const Result<Epoch> there = read_stored<Epoch>(store_, key, FileKind::kEpoch);
  if (there) return store_.sync(folder_);
  if (there.error().code == Code::kNotFound) return decide(link).map([](const Epoch& /*first*/) {});
  if (!is_damage(there.error())) return fail(there.error());
  return store_.put(key, {wrap(FileKind::kEpoch, link)});
}

Result<Epoch> ChainStore::decide(const Epoch& next) const {
  return first_of(store_, link_key(next.number), FileKind::kEpoch, next);
}

Result<Epoch> ChainStore::take_over(const Epoch& head, const Epoch& later) const {
  return first_of(store_, link_key(head.number + 1), FileKind::kEpoch, later).and_then([&](Epoch first) {
    return record(first).map([&] { return std::move(first); });
  });
}

Result<> ChainStore::keep_snapshot(uint64_t number, const LedgerSnapshot& snapshot) const {
  return store_.create(snapshot_key(number), {wrap(FileKind::kLedgerSnapshot, snapshot)})
      .map([](bool /*is_first*/) {});
}

Result<LedgerSnapshot> ChainStore::snapshot(uint64_t number) const {
  return read_stored<LedgerSnapshot>(store_, snapshot_key(number), FileKind::kLedgerSnapshot);
}

Result<> ChainStore::keep_declaration(const RunEntry& run) const {
  return store_.put(declaration_key(),
                    {wrap(FileKind::kRunInfo, RunInfo{run.declaration, run.owner, run.sequence})});
}

Result<RunInfo> ChainStore::declaration() const {
  return read_stored<RunInfo>(store_, declaration_key(), FileKind::kRunInfo);
}

}  // namespace tp
