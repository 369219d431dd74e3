#include "ledger/succession.hpp"

#include "store/claims.hpp"

namespace tp {
namespace {

std::string key_of(const RunId& run, ConfigId config) {
  return layout::successor(run, static_cast<uint64_t>(config));
}

Result<LedgerConfig> last_successor(Store& store, const RunId& run, LedgerConfig config) {
  for (;;) {
    const Result<Buffer> bytes = store.read_all(key_of(run, config.id));
    if (!bytes && bytes.error().code != Code::kNotFound) return fail(bytes.error());
    if (!bytes) return config;
    Result<LedgerConfig> next = unwrap<LedgerConfig>(FileKind::kSuccessor, bytes->span());
    if (!next || next->generation <= config.generation) return config;  // Damaged, so as good as absent.
    config = std::move(*next);
  }
}

}  // namespace

Result<> record_successor(Store& store, const RunId& run, ConfigId old, const LedgerConfig& next) {
  return store.put(key_of(run, old), {wrap(FileKind::kSuccessor, next)});
}

Result<std::optional<RunEntry>> newer_in_store(Store& store, const RunEntry& run) {
  const RunId& id = run.declaration.id;
  // In this order: a snapshot read after the mark of a closed run is its last.
  const Result<bool> closed = has_file(store, layout::closed(id));
  if (!closed) return fail(closed.error());
  const Result<uint64_t> snapshot = newest_generation(store, id);
  if (!snapshot) return fail(snapshot.error());
  const Result<bool> was_parked = has_file(store, layout::free(id, *snapshot));
  if (!was_parked) return fail(was_parked.error());
  Result<LedgerConfig> ledger = last_successor(store, id, run.ledger);
  if (!ledger) return fail(ledger.error());

  if (*closed || (*was_parked && *snapshot > ledger->generation)) *ledger = {.generation = *snapshot};
  if (!*closed && ledger->generation == run.ledger.generation) return std::nullopt;
  RunEntry newer = run;
  newer.ledger = std::move(*ledger);
  newer.closed |= *closed;
  return newer;
}

}  // namespace tp
