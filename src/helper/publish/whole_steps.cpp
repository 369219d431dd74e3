#include "helper/publish/whole_steps.hpp"

#include <deque>

#include "common/format/layout.hpp"
#include "common/store/declarations.hpp"
#include "common/store/lasting_attributes.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "common/store/step_numbers.hpp"
#include "helper/hold/room_rule.hpp"
#include "helper/hold/step_files.hpp"
#include "helper/node/tidy.hpp"
#include "helper/publish/step_attributes.hpp"
#include "helper/publish/step_marks.hpp"

namespace tp {
namespace {

constexpr size_t kSumsAtOnce = 8;
constexpr uint64_t kMostBytesBeingSummed = uint64_t{192} << 20;
constexpr uint64_t kMostBytesOfARange = uint64_t{96} << 20;

// Workers share it, since they may outlive the task that started them.
struct Gathering {
  RunRef run;
  StepIndex step = 0;
  std::vector<PackedRecord> parts;
  std::map<std::string, Buffer> starts;
  std::shared_ptr<Trial> trial;
  std::vector<ShardId> shards;
  StepSum sum{{.most_bytes = kMostBytesOfARange}};
  std::vector<SummedPack> packs;  // With no sums.
  uint64_t part_bytes = 0;
};

// For the reads of one file.
class WithStartOfFile final : public ForwardingStore {
 public:
  WithStartOfFile(Store& store, Buffer start) : store_(store), start_(std::move(start)) {}

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    if (offset < start_.size() && size <= start_.size() - offset) return start_.slice(offset, size);
    return store_.read(key, offset, size);
  }

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }

  Store& store_;
  Buffer start_;
};

std::vector<const PackEntry*> parts_in(const SummedPack& pack) {
  std::vector<const PackEntry*> parts;
  parts.reserve(pack.parts.size());
  for (const auto& [position, part] : pack.parts) parts.push_back(part);
  return parts;
}

Result<SummedPack> read_summed_pack(Store& store, const std::shared_ptr<Gathering>& gathering,
                                    SummedPack pack, const NameRange& range) {
  const std::string key = layout::step_file(gathering->run->declaration.id, gathering->step, pack.file);
  const auto start = gathering->starts.find(pack.file);
  WithStartOfFile pack_store(store, start == gathering->starts.end() ? Buffer() : start->second);
  return read_part_sum(pack_store, key, parts_in(pack), range).map([&](PartSum&& sum) {
    pack.sum = std::move(sum);
    return std::move(pack);
  });
}

Result<> add_summed_pack(Store& store, const std::shared_ptr<Gathering>& gathering,
                         const std::shared_ptr<SummedPack>& pack, uint64_t drafted_bytes) {
  gathering->sum.add(std::move(*pack));
  return gathering->trial->allow(store,
                                 gathering->part_bytes + drafted_bytes + gathering->sum.memory_to_draft());
}

Result<> put_index(Store& store, const StepName& step, const std::string& name, const Buffers& file) {
  const auto put = [&](const std::string& key) { return put_in_room(store, step, key, file); };
  return write_run_file(store, step.run, layout::step_file(step.run, step.step, name), put)
      .and_then([&](bool is_in_folder) {
        return is_in_folder ? tidy_if_published(store, step)
                            : fail(Code::kUnavailable, "the run's folder is not in the store");
      })
      .map([](bool /*published*/) {});
}

// It frees its input too, which would take too long on the loop.
Result<StepDraft> draft_gathered(Store& store, const std::shared_ptr<Gathering>& gathering) {
  const auto sum_packs = [&](const StepSum& sum, uint64_t drafted_bytes) -> Result<> {
    for (const SummedPack& pack : gathering->packs) {
      Result<> added = read_summed_pack(store, gathering, pack, sum.range).and_then([&](SummedPack&& read) {
        return add_summed_pack(store, gathering, std::make_shared<SummedPack>(std::move(read)),
                               drafted_bytes);
      });
      if (!added) return added;
    }
    return {};
  };
  const Declaration& declaration = gathering->run->declaration;
  // Named by its bytes, so that attempts which fail leave only one.
  const auto put_values = [&](const Buffers& values) {
    Result<std::string> written;
    for (const ShardId shard : gathering->shards) {
      std::string name = name_on_shard(name_by_contents(values, ".index"), shard);
      written = put_index(store, {declaration.id, gathering->step}, name, values).map([&] { return name; });
      if (written) break;
    }
    return written;
  };
  const auto draft_sum = [&] {
    return draft_whole_step(declaration, gathering->step, gathering->parts, gathering->sum, sum_packs,
                            put_values);
  };
  const FieldMarks marks = gathering->sum.marks;
  Result<StepDraft> draft = draft_sum();
  if (draft && draft->fault) {
    // Release 0.3.0 took a lossy field's `missing_value` without the fill value that later writers must add.
    const Result<RunInfo> info = read_run_info(store, declaration.id);
    if (!info && !is_damage(info.error())) return fail(info.error());
    if (info && !info->knows_nesting) {
      gathering->sum = {.range = {.most_bytes = kMostBytesOfARange}, .may_lack_fill = true, .marks = marks};
      draft = sum_packs(gathering->sum, 0).and_then(draft_sum);
    }
  }
  gathering->sum = {};
  gathering->packs.clear();
  gathering->parts.clear();
  gathering->starts.clear();
  return draft;
}

Result<Buffers> finish_draft(Store& /*store*/, const std::shared_ptr<StepDraft>& draft,
                             const std::string& name) {
  return finish_index(draft->manifest, std::move(draft->index), name);
}

}  // namespace

Task<Result<StepDraft>> read_whole_step(Node& node, std::vector<ShardId> shards, RunRef run, StepIndex step,
                                        Collection collection, std::shared_ptr<Trial> trial,
                                        PublishPipeline& pipeline) {
  const auto gathering = std::make_shared<Gathering>(
      Gathering{std::move(run), step, std::move(collection.records), std::move(collection.starts),
                std::move(trial), std::move(shards)});
  std::map<std::string, std::map<uint32_t, const PackEntry*>> by_file;
  for (const PackedRecord& part : gathering->parts) {
    by_file[part.file][part.entry.spread->position] = &part.entry;
    gathering->part_bytes +=
        memory_of(part.entry.header) + std::span(part.entry.spread->chunk_offsets).size_bytes();
  }
  std::vector<SummedPack>& packs = gathering->packs;
  for (auto& [file, entries] : by_file) packs.push_back({file, std::move(entries)});
  std::ranges::stable_partition(packs, std::not_fn(&SummedPack::has_only_attributes));
  std::deque<std::pair<Inbox<Result<SummedPack>>, uint64_t>> reading;
  uint64_t bytes_in_use = 0;
  for (auto next = packs.begin(); next != packs.end() || !reading.empty(); reading.pop_front()) {
    for (; next != packs.end() && reading.size() < kSumsAtOnce; ++next) {
      const NameRange& range = gathering->sum.range;
      const uint64_t bytes = memory_to_sum(parts_in(*next), range);
      if (!reading.empty() && bytes_in_use + bytes > kMostBytesBeingSummed) break;
      bytes_in_use += bytes;
      reading.emplace_back(node.in_store(Lane::kPublish, read_summed_pack, gathering, *next, range), bytes);
    }
    bytes_in_use -= reading.front().second;
    Result<SummedPack> read = co_await reading.front().first;
    if (!read) co_return fail(read.error());
    const auto pack = std::make_shared<SummedPack>(std::move(*read));
    const Result<> added =
        co_await node.in_store(Lane::kPublish, add_summed_pack, gathering, pack, uint64_t{0});
    if (!added) co_return fail(added.error());
  }
  const StepName name{gathering->run->declaration.id, step};
  Result<FieldMarks> marks = co_await find_marks(node, name, marks_given(gathering->sum), pipeline);
  if (!marks) co_return fail(marks.error());
  gathering->sum.marks = std::move(*marks);
  co_return co_await node.in_store(Lane::kPublish, draft_gathered, gathering);
}

uint64_t memory_to_draft(std::span<const PackedRecord> parts) {
  constexpr uint64_t kBytesForOneOfATable = 10;
  uint64_t bytes = 0;
  for (const PackedRecord& part : parts) {
    const std::vector<StoredChunk>& chunks = part.entry.header.chunks;
    bytes += kBytesForOneOfATable * chunks.front().size + kBytesToArrangeABox * chunks.size();
  }
  return bytes;
}

Task<Result<>> write_whole_step(Node& node, ShardCalls& shards, StepName step, StepDraft& draft) {
  const Inbox<Result<>> written(node.loop);
  const WholeStep& whole = *draft.manifest.whole;
  node.in_store(written, Lane::kPublish, note_step_number, step.run, step.step, whole.number,
                whole.has_static_fields());
  const bool has_attributes = !draft.index.attributes.empty();
  if (has_attributes)
    node.in_store(written, Lane::kPublish, note_attributes, step.run, step.step, draft.index.attributes,
                  false);
  const auto finishing = std::make_shared<StepDraft>(
      StepDraft{.manifest = std::move(draft.manifest), .index = std::move(draft.index)});
  const std::string name =
      fmt::format("{}{:016x}.index", prefix_of(node.self.incarnation), node.loop.random());
  const Result<Buffers> file = co_await node.in_store(Lane::kPublish, finish_draft, finishing, name);
  if (!file) co_return fail(file.error());
  const ShardCalls::Write put = [step, file = *file](Store& store, const std::string& on_shard) {
    return put_index(store, step, on_shard, file);
  };
  const Result<std::string> placed = co_await shards.write(name, put);
  if (!placed) co_return fail(placed.error());
  finishing->manifest.files[finishing->manifest.whole->index_file] = *placed;
  for (int awaited = has_attributes ? 2 : 1; awaited > 0; --awaited) {
    const Result<> done = co_await written;
    if (!done) co_return done;
  }
  draft.manifest = std::move(finishing->manifest);
  co_return Result<>();
}

}  // namespace tp
