#include "store/adoption.hpp"

#include "format/layout.hpp"

namespace tp {
namespace {

constexpr const char* kNobody = "adopting";

// Named after the number of adoptions so far, since a draft that came too late for one must never count.
std::string draft_key(const RunId& run, StepIndex step, uint64_t generation) {
  return layout::step_file(run, step, fmt::format("draft-{}", generation / kAdoptionLeap));
}

Result<> put_claim(Store& store, const RunId& run, uint64_t generation, const PoolName& pool) {
  return store.put(layout::claim(run, generation), {wrap(FileKind::kClaim, pool)});
}

// Returns the generation of a snapshot that no pool can claim.
Result<uint64_t> mark(Store& store, const RunId& run, const PoolName& pool) {
  const PoolName nobody{kNobody, "or to none, if `tidepool adopt` was interrupted"};
  const Result<Claimable> earlier = check_claim(store, run, nobody, 0);
  if (!earlier && earlier.error().code != Code::kConflict) return fail(earlier.error());
  Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest) return fail(newest.error());
  const uint64_t generation = newest->generation + (earlier && earlier->mine ? 0 : kAdoptionLeap);
  newest->snapshot.pool = pool;
  newest->snapshot.visits.clear();
  return put_claim(store, run, generation, nobody)
      .and_then([&] {
        return store.put(layout::ledger(run, generation),
                         {wrap(FileKind::kLedgerSnapshot, newest->snapshot)});
      })
      .map([&] { return generation; });
}

// Only the next step can have a draft that counts, since an assembler begins once the last one is published.
Result<> publish_draft(Store& store, const RunId& run, uint64_t generation) {
  const Result<StepIndex> step = count_published(store, run);
  if (!step) return fail(step.error());
  const Result<Buffer> bytes = store.read_all(draft_key(run, *step, generation));
  if (!bytes) return is_damage(bytes.error()) ? Result<>() : fail(bytes.error());
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(run, *step));
  if (!files) return fail(files.error());
  const Result<Manifest> manifest = unwrap<Manifest>(FileKind::kManifest, bytes->span());
  if (!manifest || manifest->step != *step || !has_all_files(*manifest, *files)) return {};
  return store.create(layout::manifest(run, *step), {*bytes}).map([](bool /*created*/) {});
}

}  // namespace

Result<> leave_draft(Store& store, const RunId& run, StepIndex step, uint64_t generation,
                     const Buffers& manifest) {
  const Result<uint64_t> snapshot = store.put(draft_key(run, step, generation), manifest).and_then([&] {
    return newest_generation(store, run);
  });
  if (!snapshot) return fail(snapshot.error());
  if (shows_adoption(*snapshot, generation))
    return fail(Code::kUnavailable, "another pool has adopted the run");
  return {};
}

Result<> adopt_run(Store& store, const RunId& run, const PoolName& pool) {
  return mark(store, run, pool).and_then([&](uint64_t generation) {
    return publish_draft(store, run, generation - kAdoptionLeap).and_then([&] {
      return put_claim(store, run, generation, pool);
    });
  });
}

}  // namespace tp
