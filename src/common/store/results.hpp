// Typed access to a store, shared by helpers and readers. Every call blocks. kNotFound if a file is absent.
#pragma once

#include "common/format/envelope.hpp"
#include "common/format/ledger_snapshot.hpp"
#include "common/format/manifest.hpp"
#include "common/store/declarations.hpp"

namespace tp {

Result<bool> has_file(Store& store, const std::string& key);
// The sizes of a folder's numbered files.
Result<std::map<uint64_t, uint64_t>> list_numbered(Store& store, const std::string& folder);

// Of a file that should be there: true if it is damaged or absent, and false if the store failed.
inline bool is_damage(const Error& error) {
  return error.code == Code::kCorrupt || error.code == Code::kNotFound;
}

inline tl::unexpected<Error> damaged(const std::string& key, std::string_view cause) {
  return fail(Code::kCorrupt, "{}: {}", key, cause);
}

// What the file holds once this call has made sure that there is one.
template <class T>
Result<T> first_of(Store& store, const std::string& key, FileKind kind, const T& mine) {
  const Result<bool> created = store.create(key, {wrap(kind, mine)});
  if (!created) return fail(created.error());
  if (*created) return mine;
  return store.read_all(key).and_then([&](const Buffer& bytes) { return unwrap<T>(kind, bytes.span()); });
}

// True if `rm --all` has deleted this very run, or the one that has this name.
Result<bool> is_run_deleted(Store& store, const RunId& run);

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
