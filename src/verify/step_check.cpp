#include "verify/step_check.hpp"

#include <set>
#include <thread>

#include "format/chunks.hpp"
#include "format/layout.hpp"
#include "load/watcher.hpp"
#include "store/results.hpp"
#include "verify/history.hpp"

namespace tp::verify {
namespace {

using load::Answer;
using load::Attempt;

// The blocks that lie in the packs of a step's folder.
Result<std::set<std::pair<Slot, Digest>>> packed_blocks(Store& store, const RunId& run, StepIndex step) {
  const auto files = store.list(layout::step_folder(run, step));
  if (!files) return fail(files.error());
  std::set<std::pair<Slot, Digest>> blocks;
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending(layout::kPackSuffix)) continue;
    const auto entries = read_pack_index(store, layout::step_file(run, step, file.name));
    if (!entries && !is_damage(entries.error())) return fail(entries.error());
    if (!entries) continue;
    for (const PackEntry& entry : *entries) blocks.emplace(entry.header.slot, entry.header.digest);
  }
  return blocks;
}

}  // namespace

StepCheck::StepCheck(const load::Workload& workload, const load::FieldSource& field, Store& store,
                     const RecordedStep& recorded)
    : workload_(workload),
      field_(field),
      store_(store),
      recorded_(recorded),
      declaration_(*normalize(workload.declaration_of(recorded.simulation))),
      by_rank_(workload.ranks_of(recorded.simulation)) {
  for (const load::Attempts block : load::by_block(recorded.attempts))
    by_rank_[block.front().id.rank] = block;
}

Result<> StepCheck::begin(Instant packs_due) {
  Result<std::optional<Manifest>> manifest = read_manifest(store_, declaration_, recorded_.step);
  if (!manifest && manifest.error().code == Code::kNotFound) return check_unpublished(packs_due);
  if (!manifest && manifest.error().code != Code::kCorrupt) return fail(manifest.error());
  if (!manifest) {
    breach(Promise::kRight, "its manifest is not valid: " + manifest.error().message);
  } else if (!*manifest) {
    lost("it has been deleted");
  } else if ((*manifest)->fields.size() != 1) {
    breach(Promise::kRight, "its manifest lacks the field");
  } else {
    manifest_ = std::move(**manifest);
    return check_published();
  }
  return {};
}

Result<> StepCheck::check_unpublished(Instant packs_due) {
  if (recorded_.fingerprint) breach(Promise::kOrdered, "it was visible, and no longer is");
  if (recorded_.publishable) {
    lost("every block was acknowledged, but it is not published");
    return {};
  }
  ++findings_.totals.incomplete_steps;
  std::set<std::pair<Slot, Digest>> missing;
  for (const load::Attempts block : by_rank_) {
    if (const Attempt* saved = load::acknowledgement(block)) missing.emplace(saved->id.rank, saved->digest);
  }
  while (!missing.empty()) {
    const bool last_look = Instant::clock::now() >= packs_due;
    const auto packed = packed_blocks(store_, declaration_.id, recorded_.step);
    if (!packed) return fail(packed.error());
    std::erase_if(missing, [&](const auto& block) { return packed->contains(block); });
    if (last_look || missing.empty()) break;
    std::this_thread::sleep_for(500ms);
  }
  for (const auto& block : missing)
    lost(fmt::format("block {} was acknowledged, but no pack holds it", block.first));
  return {};
}

Result<> StepCheck::check_published() {
  const Result<uint64_t> fingerprint = load::manifest_fingerprint(store_, declaration_.id, recorded_.step);
  if (!fingerprint) return fail(fingerprint.error());
  if (recorded_.fingerprint && recorded_.fingerprint != *fingerprint) {
    breach(Promise::kRight, "it was published twice: its manifest has changed since it was first seen");
  }
  std::vector<const StoredBlock*> stored(by_rank_.size());
  for (const StoredBlock& block : manifest_.fields[0].blocks) {
    if (std::exchange(stored.at(block.block), &block) != nullptr) {
      breach(Promise::kElastic, fmt::format("block {} is in it twice", block.block));
    }
    for (const StoredChunk& chunk : block.chunks) findings_.totals.encoded_bytes += chunk.size;
  }
  for (uint32_t rank = 0; rank < stored.size(); ++rank) check_block(stored[rank], rank);

  const auto files = store_.list(layout::step_folder(declaration_.id, recorded_.step));
  if (!files) return fail(files.error());
  Totals& totals = findings_.totals;
  totals.published_steps = 1;
  totals.blocks = manifest_.fields[0].blocks.size();
  totals.raw_bytes = totals.blocks * workload_.block_bytes();
  totals.files = files->size() + 1;
  totals.stored_bytes = encode_manifest(manifest_).size();
  for (const StoreEntry& file : *files) totals.stored_bytes += file.size;
  return {};
}

void StepCheck::check_block(const StoredBlock* stored, uint32_t rank) {
  const load::Attempts attempts = by_rank_[rank];
  const Attempt* saved = load::acknowledgement(attempts);
  if (saved != nullptr && (stored == nullptr || stored->digest != saved->digest)) {
    lost(fmt::format("block {} was acknowledged, but those bytes are not in it", rank));
  }
  if (stored == nullptr) return breach(Promise::kRight, fmt::format("it lacks block {}", rank));

  const auto sent = std::ranges::find(attempts, stored->digest, &Attempt::digest);
  if (sent == attempts.end() || stored->box != workload_.box_of({recorded_.simulation, rank})) {
    return breach(Promise::kRight, fmt::format("block {} has bytes or a box that its rank never sent", rank));
  }
  const bool committed = std::ranges::any_of(attempts, [&](const Attempt& attempt) {
    return attempt.digest == stored->digest &&
           (attempt.answer == Answer::kSaved || attempt.answer == Answer::kInDoubt);
  });
  if (!committed) breach(Promise::kAnswered, fmt::format("block {} has bytes that were refused", rank));
  comparable_.push_back({stored, sent->variant});
}

Result<> StepCheck::compare(size_t block) {
  const auto& [stored, variant] = comparable_[block];
  const size_t bytes = workload_.block_bytes();
  thread_local std::vector<std::byte> scratch;
  scratch.resize(bytes + kMaxChunkBytes);
  const std::span decoded = std::span(scratch).first(bytes);
  const std::string key = layout::step_file(declaration_.id, recorded_.step, manifest_.files[stored->file]);
  if (auto read = read_block(store_, key, *stored, workload_.dtype, stored->box, decoded); !read) {
    if (!is_damage(read.error())) return read;
    const std::lock_guard lock(mutex_);
    lost(fmt::format("block {} cannot be read: {}", stored->block, read.error().message));
    return {};
  }
  CellTally tally;
  for (const Chunk& chunk : chunks_of(stored->box, workload_.dtype)) {
    const std::span original = std::span(scratch).subspan(bytes, chunk.size);
    field_.fill({recorded_.simulation, recorded_.step, variant}, chunk.box, original);
    tally.merge(compare_cells(declaration_.fields[0], manifest_.fields[0], original,
                              decoded.subspan(chunk.offset, chunk.size)));
  }
  const std::lock_guard lock(mutex_);
  if (tally.wrong > 0) {
    breach(Promise::kRight, fmt::format("block {} has {} cells outside the bound; the largest error is {}",
                                        stored->block, tally.wrong, tally.worst_error));
  }
  tally_.merge(tally);
  findings_.totals.cells += stored->box.cells();
  return {};
}

Findings StepCheck::finish() {
  findings_.totals.worst_error = tally_.worst_error;
  // If any cell is missing, that has been reported, and the statistics cannot be checked.
  if (findings_.totals.cells == cells_in(declaration_.fields[0].shape)) {
    for (const std::string& fault : check_field(declaration_.fields[0], manifest_.fields[0], tally_)) {
      breach(Promise::kRight, fault);
    }
  }
  return findings_;
}

void StepCheck::breach(Promise promise, std::string_view what) {
  findings_.breach(
      promise, fmt::format("{}: {}", describe_step(workload_, recorded_.simulation, recorded_.step), what));
}

void StepCheck::lost(std::string_view what) {
  breach(Promise::kSaved, what);
  breach(Promise::kElastic, what);
}

}  // namespace tp::verify
