#include "results/reader/check.hpp"

#include <deque>
#include <mutex>
#include <ranges>

#include "common/format/layout.hpp"
#include "common/store/chunk_reads.hpp"
#include "results/reader/unpublished.hpp"

namespace tp {
namespace {

constexpr uint64_t kRawBytesOfARequest = uint64_t{64} << 20;
constexpr size_t kStepsCheckedAtOnce = 4;

Result<> check_chunks(Store& store, const ChunkRequest& request) {
  Result<> intact = fetch_request(store, request);
  for (ChunkRead* read : request) {
    const Buffer bytes = std::exchange(read->bytes, {});
    if (intact && (bytes.size() != read->stored.size || checksum(bytes.span()) != read->stored.checksum))
      intact = damaged(*read->key, "a chunk is damaged or cut short");
  }
  return intact;
}

Result<> check_field(const Run& run, const Step& step, const FieldResult& field) {
  const Manifest& manifest = step.manifest();
  std::vector<std::string> keys;
  keys.reserve(manifest.files.size());
  for (const std::string& file : manifest.files)
    keys.push_back(layout::step_file(run.id(), manifest.step, file));
  std::deque<ChunkRead> chunks;
  std::vector<ChunkRead*> all;
  for (const StoredBlock& block : field.blocks) {
    Result<std::vector<ChunkRead>> reads = chunk_reads(keys[block.file], block, step.spec(field).dtype);
    if (!reads) return fail(reads.error());
    for (ChunkRead& read : *reads) all.push_back(&chunks.emplace_back(std::move(read)));
  }
  const std::vector<ChunkRequest> requests =
      join_requests(std::move(all), {.raw_bytes = kRawBytesOfARequest});
  Store& store = run.store();
  Result<> intact =
      store.overlap(requests.size(), [&](size_t at) { return check_chunks(store, requests[at]); });
  for (const Attachment& attachment : field.attachments) {
    if (intact) intact = step.attachment(field, attachment.name).map([](const Buffer& /*checked*/) {});
  }
  return intact;
}

// Static fields are checked with the step that has them.
Result<> check_fields(const Run& run, const Step& step) {
  std::vector<uint32_t> ids;
  for (const FieldSpec& field : step.declaration().fields) {
    for (const uint32_t id : step.outline().ids_of(field.name)) {
      const Manifest* holder = step.outline().entry(id).manifest;
      if (holder != nullptr && holder->step == step.manifest().step) ids.push_back(id);
    }
  }
  return step.load(ids).and_then([&](const std::vector<const FieldResult*>& fields) {
    Result<> intact;
    for (const FieldResult* field : fields) {
      if (intact) intact = check_field(run, step, *field);
    }
    return intact;
  });
}

}  // namespace

Result<> check_step(const Run& run, StepIndex index) {
  return run.numbering()
      .number_of(index)
      .and_then([&](int64_t number) { return run.listed_step(number); })
      .and_then([](const Step& step) { return step.with_attributes(); })
      .and_then([&](const Step& step) { return check_fields(run, step); })
      .map_error([](Error error) {
        if (is_damage(error)) error.code = Code::kCorrupt;
        return error;
      });
}

std::vector<FailedStep> find_failed_steps(const Run& run, std::span<const StepState> listed,
                                          const std::function<void()>& checked) {
  std::mutex mutex;
  std::vector<FailedStep> failed;
  std::ignore = for_each_in_parallel(listed.size(), kStepsCheckedAtOnce, [&](StepIndex index) {
    if (listed[index] == StepState::kDeleted) return Result<>();
    const Result<> whole = check_step(run, index);
    const std::lock_guard lock(mutex);
    if (!whole) failed.push_back({index, whole.error()});
    checked();
    return Result<>();
  });
  std::ranges::sort(failed, {}, &FailedStep::index);
  return failed;
}

Result<> check_saved_blocks(const Run& run, const LedgerSnapshot& snapshot) {
  const auto steps = unpublished_blocks(run, snapshot);
  if (!steps) return fail(steps.error());
  for (const auto& [index, saved] : *steps) {
    const Result<UnpublishedStep> step = examine_step(run, index, saved);
    if (!step) return fail(step.error());
    // What `salvage` gets out of a damaged pack may be of no use to a pool.
    const auto is_in_damaged_file = [&](const PackedRecord& record) {
      const std::string key = layout::step_file(run.id(), step->index, record.file);
      return std::ranges::count(step->damaged_packs, key) > 0;
    };
    const auto is_damaged = [&](const RecordSource& copy) {
      return is_in_damaged_file(copy.record) ||
             std::ranges::any_of(copy.siblings | std::views::values, is_in_damaged_file);
    };
    const auto is_lacking = [&](const SalvageableBlock& one) {
      return std::ranges::all_of(one.copies, is_damaged);
    };
    if (std::ranges::any_of(step->saved, is_lacking))
      return fail(Code::kCorrupt, "it lacks saved blocks of step {}, which is not published", step->number);
  }
  return {};
}

}  // namespace tp
