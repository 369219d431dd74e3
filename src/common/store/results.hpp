// Typed access to a store, shared by helpers and readers. Every call blocks. kNotFound if a file is absent.
#pragma once

#include "common/format/envelope.hpp"
#include "common/format/ledger_snapshot.hpp"
#include "common/format/manifest.hpp"
#include "common/store/store.hpp"

namespace tp {

Result<bool> has_file(Store& store, const std::string& key);
// The sizes of a folder's numbered files.
Result<std::map<uint64_t, uint64_t>> list_numbered(Store& store, const std::string& folder);

// Of a file that should be there: true if it is damaged or absent, and false if the store failed.
inline bool is_damage(const Error& error) {
  return error.code == Code::kCorrupt || error.code == Code::kNotFound;
}

// What the file holds once this call has made sure that there is one.
template <class T>
Result<T> first_of(Store& store, const std::string& key, FileKind kind, const T& mine) {
  const Result<bool> created = store.create(key, {wrap(kind, mine)});
  if (!created) return fail(created.error());
  if (*created) return mine;
  return store.read_all(key).and_then([&](const Buffer& bytes) { return unwrap<T>(kind, bytes.span()); });
}

// The declaration that counts: `mine`, unless the run has one. kCorrupt if it had one, which is lost.
// kInvalid for one that earlier versions took, and that is refused to new runs alone.
Result<RunInfo> declare_run(Store& store, RunInfo mine);
// The same, for a caller that has seen that the run has no folder.
Result<RunInfo> declare_new_run(Store& store, RunInfo mine);
// Its id has the uid. kNotFound if the run was never declared, or `run` has a uid and the store has another
// of its name. kCorrupt if its declaration is damaged or lost.
Result<RunInfo> read_run_info(Store& store, const RunId& run);
// The declared runs of a simulation, oldest first. kCorrupt if one is damaged, unless it was deleted.
Result<std::vector<RunInfo>> list_runs(Store& store, const std::string& name);

// Steps are published in order, so the last manifest tells how many are, even if an earlier one is lost.
Result<StepIndex> count_published(Store& store, const RunId& run);
// Empty if the step was published and then deleted. kNotFound if it is not published.
Result<std::optional<Manifest>> read_manifest(Store& store, const Declaration& declaration, StepIndex step);
// The same, but for check_manifest().
Result<std::optional<Manifest>> read_unchecked_manifest(Store& store, const RunId& run, StepIndex step);
// `files` is a listing of the step's folder.
bool has_all_files(const Manifest& manifest, std::span<const StoreEntry> files);

// An index beyond the guess takes a second request. The default holds that of several hundred records.
Result<std::vector<PackEntry>> read_pack_index(Store& store, const std::string& key,
                                               uint64_t guess_bytes = uint64_t{256} << 10);

struct StoredSnapshot {
  uint64_t generation = 0;
  LedgerSnapshot snapshot;
};
// Of the newest one, or 0.
Result<uint64_t> newest_generation(Store& store, const RunId& run);
// The newest one, or an empty one of generation 0.
Result<StoredSnapshot> read_newest_snapshot(Store& store, const RunId& run);

// How a run stood when it was closed, so that the loss of its last manifests or its last snapshot shows.
struct Closing {
  uint64_t generation = 0;  // Of its last snapshot.
  StepIndex published = 0;  // The steps before this index are published.
  MSGPACK_DEFINE(generation, published)
};
Result<> mark_closed(Store& store, const RunId& run, const Closing& closing);
// Nothing if the run is open, or its mark does not tell: it is damaged, or empty as earlier versions wrote
// it.
Result<std::optional<Closing>> read_closing(Store& store, const RunId& run);

// Decodes the cells of `block` that lie in `target` into `values`, a C-order array of target.extent, and
// leaves its other cells alone. Reads only the chunks it needs, and checks their checksums (kCorrupt).
// `key` is the file that holds the block.
Result<> read_block(Store& store, const std::string& key, const StoredBlock& block, Dtype dtype,
                    const Box& target, std::span<std::byte> values);

}  // namespace tp
