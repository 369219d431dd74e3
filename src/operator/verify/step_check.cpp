#include "operator/verify/step_check.hpp"

#include <set>
#include <thread>

#include "common/format/chunks.hpp"
#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "operator/load/watcher.hpp"
#include "operator/verify/history.hpp"

namespace tp::verify {
namespace {

using load::Answer;
using load::Attempt;

// The blocks that lie in the packs of a step's folder. An ending counts only with all the parts that it
// names.
Result<std::set<std::pair<Slot, Digest>>> packed_blocks(Store& store, const RunId& run, StepIndex step) {
  const auto files = store.list(layout::step_folder(run, step));
  if (!files) return fail(files.error());
  std::set<std::pair<Slot, Digest>> blocks;
  std::vector<RecordHeader> endings;
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending(layout::kPackSuffix)) continue;
    const auto entries = read_pack_index(store, layout::step_file(run, step, file.name));
    if (!entries && !is_damage(entries.error())) return fail(entries.error());
    if (!entries) continue;
    for (const PackEntry& entry : *entries) {
      const RecordHeader& header = entry.header;
      blocks.emplace(header.slot, header.digest);
      if (header.part && !header.part->earlier.empty()) endings.push_back(header);
    }
  }
  for (const RecordHeader& ending : endings) {
    for (uint32_t n = 0; n < ending.part->earlier.size(); ++n) {
      if (!blocks.contains({part_slot(ending.slot, n), ending.part->earlier[n].digest}))
        blocks.erase({ending.slot, ending.digest});
    }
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
  } else if (workload_.has_whole_steps() ? !(*manifest)->whole : (*manifest)->fields.size() != 1) {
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
    lost(fmt::format("every {} was acknowledged, but it is not published", workload_.sender()));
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
    lost(fmt::format("{} {} was acknowledged, but no pack holds it", workload_.sender(), block.first));
  return {};
}

Result<> StepCheck::check_published() {
  const Result<uint64_t> fingerprint = load::manifest_fingerprint(store_, declaration_.id, recorded_.step);
  if (!fingerprint) return fail(fingerprint.error());
  if (recorded_.fingerprint && recorded_.fingerprint != *fingerprint) {
    breach(Promise::kRight, "it was published twice: its manifest has changed since it was first seen");
  }
  const auto files = store_.list(layout::step_folder(declaration_.id, recorded_.step));
  if (!files) return fail(files.error());
  Totals& totals = findings_.totals;
  totals.published_steps = 1;
  totals.files = files->size() + 1;
  totals.stored_bytes = encode_manifest(manifest_).size();
  for (const StoreEntry& file : *files) totals.stored_bytes += file.size;
  return check_contents();
}

std::optional<uint32_t> StepCheck::check_digest(uint32_t rank, const Digest* stored) {
  const auto name = [&] { return fmt::format("{} {}", workload_.sender(), rank); };
  const load::Attempts attempts = by_rank_[rank];
  const Attempt* saved = load::acknowledgement(attempts);
  if (saved != nullptr && (stored == nullptr || *stored != saved->digest))
    lost(name() + " was acknowledged, but those bytes are not in it");
  const auto sent =
      stored != nullptr ? std::ranges::find(attempts, *stored, &Attempt::digest) : attempts.end();
  if (sent == attempts.end()) {
    breach(Promise::kRight,
           stored != nullptr ? name() + " has bytes that its rank never sent" : "it lacks " + name());
    return std::nullopt;
  }
  const bool committed = std::ranges::any_of(attempts, [&](const Attempt& attempt) {
    return attempt.digest == sent->digest &&
           (attempt.answer == Answer::kSaved || attempt.answer == Answer::kInDoubt);
  });
  if (!committed) breach(Promise::kAnswered, name() + " has bytes that were refused");
  return sent->variant;
}

Result<bool> StepCheck::compare_block(const FieldSpec& field, const FieldResult& published,
                                      const StoredBlock& stored, const Originals& originals,
                                      CellTally& tally) {
  const size_t bytes = stored.box.cells() * size_of(field.dtype);
  thread_local std::vector<std::byte> scratch;
  scratch.resize(std::max(scratch.size(), bytes + kMaxChunkBytes));
  const std::span decoded = std::span(scratch).first(bytes);
  const std::string key = layout::step_file(declaration_.id, recorded_.step, manifest_.files[stored.file]);
  if (const Result<> read = read_block(store_, key, stored, field.dtype, stored.box, decoded); !read) {
    if (!is_damage(read.error())) return fail(read.error());
    lost(fmt::format("{} cannot be read: {}", originals.name(), read.error().message));
    return false;
  }
  CellTally own;
  for (const Chunk& chunk : chunks_of(stored.box, field.dtype)) {
    const std::span original = std::span(scratch).subspan(bytes, chunk.size);
    originals.fill(chunk.box, original);
    own.merge(compare_cells(field, published, original, decoded.subspan(chunk.offset, chunk.size)));
  }
  if (own.wrong > 0) {
    breach(Promise::kRight, fmt::format("{} has {} cells outside the bound; the largest error is {}",
                                        originals.name(), own.wrong, own.worst_error));
  }
  tally.merge(own);
  const std::lock_guard lock(mutex_);
  findings_.totals.cells += stored.box.cells();
  findings_.totals.worst_error = std::max(findings_.totals.worst_error, own.worst_error);
  return true;
}

void StepCheck::breach(Promise promise, std::string_view what) {
  const std::lock_guard lock(mutex_);
  findings_.breach(
      promise, fmt::format("{}: {}", describe_step(workload_, recorded_.simulation, recorded_.step), what));
}

void StepCheck::lost(std::string_view what) {
  breach(Promise::kSaved, what);
  breach(Promise::kElastic, what);
}

}  // namespace tp::verify
