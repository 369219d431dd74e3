#include "helper/upkeep/share.hpp"

#include "common/format/layout.hpp"
#include "common/store/run_folder.hpp"
#include "common/store/shards.hpp"
#include "helper/hold/step_files.hpp"
#include "helper/node/tidy.hpp"
#include "helper/upkeep/accumulator.hpp"
#include "helper/upkeep/cover.hpp"
#include "helper/upkeep/source.hpp"
#include "helper/upkeep/sweep.hpp"
#include "helper/upkeep/window_room.hpp"

namespace tp::upkeep {
namespace {

constexpr uint64_t kMostKeptBlocks = 100'000;  // About 25 MiB of manifests.
constexpr uint64_t kBlocksForAField = 40;      // What its statistics weigh.

uint64_t weight_of(const Manifest& manifest) {
  uint64_t blocks = kBlocksForAField;
  for (const FieldResult& field : manifest.fields) blocks += kBlocksForAField + field.blocks.size();
  if (!manifest.whole) return blocks;
  for (const WholeField& field : manifest.whole->fields) blocks += kBlocksForAField + field.boxes;
  return blocks;
}

// Empty unless holes read as 0. Others show by their value.
std::vector<bool> unmarked_holes(const FieldSpec& field, std::span<const StoredBlock> blocks,
                                 const Box& tile) {
  if (!field.holes || !is_integer(field.dtype) || field.fill_value) return {};
  std::vector<bool> holes(tile.cells(), true);
  for (const StoredBlock& block : blocks) {
    const Box inside = intersect(block.box, tile);
    for_each_row(inside, [&](const Point& row) {
      std::fill_n(holes.begin() + static_cast<ptrdiff_t>(tile.position_of(row)), inside.extent[2], false);
    });
  }
  return holes;
}

// A read looks at each block that it is given.
FieldResult part_within(const FieldResult& field, const Box& box) {
  FieldResult part{.field = field.field};
  for (const StoredBlock& block : field.blocks) {
    if (intersect(block.box, box).cells() > 0) part.blocks.push_back(block);
  }
  return part;
}

class ShareWork {
 public:
  ShareWork(Store& store, const Source& source, const Share& share)
      : store_(store), source_(source), share_(share) {}

  Result<> compute(const Batch& batch, WindowResult& result) {
    std::vector<std::unique_ptr<Accumulator>> sums;
    uint64_t values = 0;
    for (const Tile& tile : batch) {
      sums.push_back(Accumulator::make(input_of(tile), tile.box.cells()));
      values += tile.box.cells() * components_of(input_of(tile).field.dtype);
    }
    if (Result<> added =
            add_steps(batch, std::clamp<size_t>(kBatchValues / values, 1, store_.calls_at_once()), sums);
        !added)
      return added;
    Buffers pack = encode_pack({});
    for (size_t at = 0; at < batch.size(); ++at)
      encode(batch[at], *std::exchange(sums[at], nullptr), pack, result);
    result.stored_bytes += total_size(pack);
    return put_window_file(store_, share_.window, pack, layout::kPackSuffix)
        .map([&](const std::string& name) { result.files.push_back(name); });
  }

 private:
  // One step's cells of each tile that counts in it.
  struct Reading {
    std::optional<Step> step;
    std::vector<std::vector<std::byte>> cells;
    std::vector<std::vector<bool>> holes;
  };

  [[nodiscard]] const WindowInput& input_of(const Tile& tile) const { return share_.inputs.at(tile.input); }

  // However many are read at once, they are added in order. So every attempt gives the same bits.
  Result<> add_steps(const Batch& batch, size_t at_once, std::span<const std::unique_ptr<Accumulator>> sums) {
    const size_t steps = input_of(batch.front()).counts.size();
    std::vector<Reading> readings(at_once);
    for (size_t first = 0; first < steps; first += at_once) {
      readings.resize(std::min(at_once, steps - first));
      Result<> done =
          store_.overlap(readings.size(), [&](size_t at) { return read(batch, first + at, readings[at]); });
      if (!done) return done;
      for (size_t position = first; const Reading& reading : readings) {
        for (size_t at = 0; at < batch.size(); ++at) {
          if (input_of(batch[at]).counts[position]) sums[at]->add(reading.cells[at], reading.holes[at]);
        }
        if (reading.step) keep(*reading.step);
        ++position;
      }
    }
    return {};
  }

  void keep(const Step& step) {
    if (share_.batches.size() == 1 || kept_weight_ + weight_of(step.manifest()) > kMostKeptBlocks) return;
    if (kept_.try_emplace(step.manifest().step, step).second) kept_weight_ += weight_of(step.manifest());
  }

  Result<> open(StepIndex index, std::optional<Step>& step) const {
    if (step && step->manifest().step == index) return {};
    Result<std::optional<Step>> found = kept_.contains(index) ? kept_.at(index) : source_.step(index);
    if (found && !*found) return fail(Code::kNotFound, "a step of the window has been deleted meanwhile");
    return found.map([&](const std::optional<Step>& there) { step = there; });
  }

  Result<> read(const Batch& batch, size_t position, Reading& reading) const {
    reading.cells.resize(batch.size());
    reading.holes.resize(batch.size());
    for (size_t first = 0, end = 0; first < batch.size(); first = end) {
      Box bounds = batch[first].box;
      for (; end < batch.size() && batch[end].input == batch[first].input; ++end)
        bounds = bounds_of(bounds, batch[end].box);
      const WindowInput& input = input_of(batch[first]);
      if (!input.counts[position]) continue;
      const Result<const FieldResult*> field =
          open(input.field.is_static ? 0 : share_.window.first + position, reading.step).and_then([&] {
            return reading.step->field(input.field.name, input.level);
          });
      if (!field) return fail(field.error());
      const FieldResult near = part_within(**field, bounds);
      for (size_t at = first; at < end; ++at) {
        const Box& tile = batch[at].box;
        const FieldResult part = part_within(near, tile);
        reading.cells[at].resize(tile.cells() * size_of(input.field.dtype));
        reading.holes[at] = unmarked_holes(input.field, part.blocks, tile);
        if (Result<> done = reading.step->read(part, tile, reading.cells[at], 1); !done) return done;
      }
    }
    return {};
  }

  void encode(const Tile& tile, const Accumulator& sum, Buffers& pack, WindowResult& result) const {
    const WindowInput& input = input_of(tile);
    const Magnitudes sizes = sum.magnitudes();
    InputResult& made = result.inputs[tile.input];
    made.lowest = std::min(made.lowest, sizes.lowest);
    made.highest = std::max(made.highest, sizes.highest);
    made.results.resize(input.statistics.size());
    for (size_t each = 0; each < made.results.size(); ++each) {
      const CodecSettings coding = output_coding(input, input.statistics[each], sizes);
      const NoData no_data = no_data_of(input, input.statistics[each]);
      const Buffer cells = sum.result(input.statistics[each]);
      StoredBlock block{
          .box = tile.box, .file = static_cast<uint32_t>(result.files.size()), .offset = total_size(pack)};
      for (const Chunk& chunk : chunks_of(tile.box, coding.dtype)) {
        const auto [bytes, stats] =
            no_data.encode(coding, chunk.box.folded(), cells.span().subspan(chunk.offset, chunk.size));
        block.chunks.push_back({static_cast<uint32_t>(bytes.size()), checksum(bytes.span())});
        made.results[each].stats.merge(stats);
        pack.push_back(bytes);
      }
      made.results[each].blocks.push_back(std::move(block));
    }
  }

  Store& store_;
  const Source& source_;
  const Share& share_;
  std::map<StepIndex, Step> kept_;
  uint64_t kept_weight_ = 0;
};

}  // namespace

Result<WindowResult> compute_share(Store& store, const Share& share) {
  const Result<Source> source = read_run_info(store, share.window.source).and_then([&](const RunInfo& info) {
    return Source::open(borrow_run(store, info));
  });
  if (!source) return fail(source.error());
  if (share.sweep) return compute_sweep(store, *source, share.window, *share.sweep);
  ShareWork work(store, *source, share);
  WindowResult result;
  for (const Batch& batch : share.batches) {
    if (const Result<> done = work.compute(batch, result); !done) return fail(done.error());
  }
  return result;
}

void merge_into(WindowResult& total, WindowResult share) {
  const auto add = [&](FieldResult& sum, FieldResult& part) {
    sum.stats.merge(part.stats);
    sum.error = std::max(sum.error, part.error);
    for (StoredBlock& block : part.blocks) {
      block.file += total.files.size();
      sum.blocks.push_back(std::move(block));
    }
  };
  for (auto& [derivation, part] : share.derived) add(total.derived[derivation], part);
  for (auto& [input, part] : share.inputs) {
    InputResult& sum = total.inputs[input];
    sum = {std::move(sum.results), std::min(sum.lowest, part.lowest), std::max(sum.highest, part.highest)};
    sum.results.resize(part.results.size());
    for (size_t each = 0; each < part.results.size(); ++each) add(sum.results[each], part.results[each]);
  }
  total.files.insert(total.files.end(), share.files.begin(), share.files.end());
}

Result<std::string> put_window_file(Store& store, const WindowName& window, const Buffers& contents,
                                    std::string_view suffix) {
  std::string name = name_by_contents(contents, suffix);
  Result<std::vector<ShardInfo>> shards = read_shards(store);
  if (!shards) return fail(shards.error());
  std::erase_if(*shards, [](const ShardInfo& shard) { return shard.state != ShardState::kActive; });
  const uint64_t first = checksum(bytes_of(name));
  const StepName step{window.target, window.index};
  // A shard that is ill or full passes it on to the next.
  const auto put = [&] {
    Result<> done = fail(Code::kUnavailable, "no shard takes new files");
    for (size_t tried = 0; tried < shards->size() && !done; ++tried) {
      name = name_on_shard(name, (*shards)[(first % shards->size() + tried) % shards->size()].id);
      done = RunFolder(store, step.run)
                 .put_leaving(layout::step_file(step.run, step.step, name), contents, window.leaves_free);
    }
    return done;
  };
  Result<> written = put();
  if (!written && written.error().code == Code::kNoSpace && drop_unowed_ballast(store) == true)
    written = put();
  return written.and_then([&] { return tidy_if_published(store, step); })
      .and_then([&](bool published) { return published ? Result<>() : tidy_if_deleted(store, step); })
      .map([&] { return name; });
}

}  // namespace tp::upkeep
