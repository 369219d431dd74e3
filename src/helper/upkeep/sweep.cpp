#include "helper/upkeep/sweep.hpp"

#include "common/analysis/analysis.hpp"
#include "common/format/axes.hpp"
#include "common/format/layout.hpp"
#include "common/format/no_data.hpp"
#include "helper/upkeep/derived_plan.hpp"
#include "helper/upkeep/field_feed.hpp"
#include "helper/upkeep/share.hpp"

namespace tp::upkeep {
namespace {

constexpr uint64_t kPackBytes = uint64_t{8} << 20;

// A tile's range is no wider than the step's, so a share of it keeps a range-relative bound.
CodecSettings coding_of(const FieldSpec& field, ByteSpan cells) {
  if (field.bound != BoundKind::kRangeRelative) return codec_settings(field, 0);
  const ValueRange range = value_range(field.dtype, cells, std::nullopt).value_or(ValueRange());
  return codec_settings(field, range.max - range.min);
}

class SweepWork {
 public:
  SweepWork(Store& store, const Step& step, const WindowName& window, const Sweep& sweep)
      : step_(step), window_(window), space_{store, sweep.tiles} {}

  Result<> add(uint32_t derivation) {
    Result<FittedFormula> fitted = fit_to_step(step_.declaration().derived.at(derivation), step_);
    if (!fitted) return fail(fitted.error());
    const Extent halo = halo_of(*fitted);
    for (size_t axis = 0; axis < 3; ++axis) {
      space_.halo[axis] = std::max(space_.halo[axis], halo[axis]);
      space_.grid[axis] = {static_cast<int64_t>(fitted->result.shape[axis]), period_of(fitted->result, axis)};
    }
    std::vector<expression::Grid> grids;
    std::vector<bool> is_full;
    for (const FittedOperand& operand : fitted->operands) {
      feeds_.try_emplace(operand.field->name, space_, operand).first->second.ask_for(operand.component);
      is_full.push_back(operand.is_full);
      const Result<expression::Grid> grid =
          grid_of(*(operand.is_full ? operand : fitted->operands[fitted->lead]).field, halo);
      if (!grid) return fail(grid.error());
      grids.push_back(*grid);
    }
    outputs_.push_back({derivation, *fitted, {fitted->formula, std::move(grids), is_full}});
    return {};
  }

  Result<WindowResult> run() && {
    for (auto& [name, feed] : feeds_) {
      if (const Result<> opened = feed.open(step_); !opened) return fail(opened.error());
    }
    for (size_t tile = 0; tile < space_.tiles.size(); ++tile) {
      Result<> done;
      for (auto& [name, feed] : feeds_) {
        if (done) done = feed.load(tile);
      }
      for (const Output& output : outputs_) {
        if (done) done = compute(output, space_.tiles[tile]);
      }
      if (!done) return fail(done.error());
    }
    return write(packs_[0]).and_then([&] { return write(packs_[1]); }).map([&] {
      return std::move(result_);
    });
  }

 private:
  struct Output {
    uint32_t derivation = 0;
    FittedFormula fitted;
    expression::Evaluator evaluator;
  };
  struct Pack {
    Buffers bytes;
    uint64_t size = 0;
    uint32_t file = 0;
  };

  Result<expression::Grid> grid_of(const FieldSpec& field, const Extent& halo) {
    expression::Grid grid = space_.grid;
    for (size_t axis = 0; axis < 3; ++axis) {
      grid[axis].spacing = field.spacing[axis];
      if (!field.stretched[axis] || halo[axis] == 0) continue;
      auto& known = coordinates_[axis_name(field, axis)];
      if (!known) {
        Result<std::vector<double>> points = step_.coordinates(field, axis);
        if (!points) return fail(points.error());
        known = std::make_shared<const std::vector<double>>(std::move(*points));
      }
      grid[axis].set_coordinates(known);
    }
    return grid;
  }

  Result<> compute(const Output& output, const Box& tile) {
    const FieldSpec& field = output.fitted.result;
    std::vector<expression::OperandCells> operands;
    operands.reserve(output.fitted.operands.size());
    for (const FittedOperand& operand : output.fitted.operands)
      operands.push_back(feeds_.at(operand.field->name).cells(operand.component));
    values_.resize(std::max(values_.size(), tile.cells()));
    output.evaluator.run({tile, space_.halo}, operands, values_.data());
    const ByteSpan cells = std::as_bytes(std::span(values_).first(tile.cells()));
    FieldResult& made = result_.derived[output.derivation];
    if (field.unstored && !wants_analysis(field)) {
      for (const Chunk& chunk : chunks_of(tile, field.dtype))
        made.stats.merge(NoData(field).measure(chunk.box.folded(), cells.subspan(chunk.offset, chunk.size)));
      return {};
    }
    Pack& pack = packs_[field.unstored ? 1 : 0];
    if (pack.bytes.empty()) {
      pack = {encode_pack({}), 0, static_cast<uint32_t>(result_.files.size())};
      pack.size = total_size(pack.bytes);
      result_.files.emplace_back();
    }
    const CodecSettings coding = coding_of(field, cells);
    made.error = std::max(made.error, coding.error);
    StoredBlock& block =
        made.blocks.emplace_back(StoredBlock{.box = tile, .file = pack.file, .offset = pack.size});
    for (const Chunk& chunk : chunks_of(tile, field.dtype)) {
      const auto [bytes, stats] =
          encode_chunk(coding, chunk.box.folded(), cells.subspan(chunk.offset, chunk.size));
      block.chunks.push_back({static_cast<uint32_t>(bytes.size()), checksum(bytes.span())});
      made.stats.merge(stats);
      pack.bytes.push_back(bytes);
      pack.size += bytes.size();
    }
    if (!field.unstored) result_.stored_bytes += pack.size - block.offset;
    return pack.size < kPackBytes ? Result<>() : write(pack);
  }

  Result<> write(Pack& pack) {
    if (pack.bytes.empty()) return {};
    return put_window_file(space_.store, window_, std::exchange(pack.bytes, {}), layout::kPackSuffix)
        .map([&](const std::string& name) { result_.files[pack.file] = name; });
  }

  const Step& step_;
  const WindowName& window_;
  SweepSpace space_;
  std::map<std::string, FieldFeed> feeds_;
  std::map<std::string, std::shared_ptr<const std::vector<double>>> coordinates_;  // By the axis's name.
  std::vector<Output> outputs_;
  std::vector<double> values_;
  // The second has values that are there only to be analysed. No manifest names it, so it is tidied away.
  std::array<Pack, 2> packs_;
  WindowResult result_;
};

}  // namespace

Result<WindowResult> compute_sweep(Store& store, const Source& source, const WindowName& window,
                                   const Sweep& sweep) {
  const Result<std::optional<Step>> step = source.described_step(window.first);
  if (!step) return fail(step.error());
  if (!*step) return fail(Code::kNotFound, "the step has been deleted meanwhile");
  SweepWork work(store, **step, window, sweep);
  for (const uint32_t derivation : sweep.derivations) {
    if (const Result<> added = work.add(derivation); !added) return fail(added.error());
  }
  return std::move(work).run();
}

FieldSpec with_kept_bound(FieldSpec field, double error) {
  if (field.bound == BoundKind::kRangeRelative) field.bound = BoundKind::kAbsolute;
  field.error = error;
  if (error == 0) field.bound = BoundKind::kLossless;
  return field;
}

}  // namespace tp::upkeep
