#include "common/analysis/recount.hpp"

#include <cmath>

#include "common/codec/floats.hpp"
#include "common/format/box_tree.hpp"
#include "common/format/no_data.hpp"

namespace tp::analysis {
namespace {

// Of two boxes that meet, that with the higher id has the nodes.
BoxTree boxes_by_precedence(const AnalysisShare& share) {
  std::vector<BoxTree::Item> items;
  const auto add = [&](const Box& box) {
    if (box.cells() > 0 && shares_faces(share.field))
      items.push_back({box, static_cast<uint32_t>(items.size())});
  };
  for (const StoredBlock& block : share.blocks) add(block.box);
  std::ranges::for_each(share.later_boxes, add);
  return BoxTree::without_repeats(std::move(items));
}

// A decoded value may lie a little outside the range of the raw ones, and no figure should.
template <class T>
void keep_in_raw_range(std::span<T> values, const Stats& raw, T fill) {
  const size_t components = raw.components();
  for (size_t component = 0; component < components; ++component) {
    const Stats& own = components > 1 ? raw.parts[component] : raw;
    const auto [least, most] = std::pair(static_cast<T>(own.min), static_cast<T>(own.max));
    for (size_t at = component; at < values.size(); at += components) {
      T& value = values[at];
      if ((value < least || value > most) && std::isfinite(value) && value != fill)
        value = value < least ? least : most;
    }
  }
}

class RecountMapper final : public Mapper {
 public:
  explicit RecountMapper(const AnalysisShare& share)
      : share_(share), no_data_(share.field), boxes_(boxes_by_precedence(share)) {}

  Result<> add(const Cells& cells) override {
    blocks_begun_ += cells.box.first() == cells.block.first() ? 1 : 0;
    mark_taken(cells.box);
    const FieldSpec& field = share_.field;
    keep_own(cells.bytes, size_of(field.dtype));
    if (own_.empty()) return {};
    with_scalar(field.dtype, [&]<class T>(T /*zero*/) {
      if constexpr (std::is_floating_point_v<T>) {
        if (field.bound == BoundKind::kLossless) return;
        keep_in_raw_range(std::span(reinterpret_cast<T*>(own_.data()), own_.size() / sizeof(T)), share_.stats,
                          codec::fill_as<T>(field.fill_value));
      }
    });
    const Extent row{1, 1, own_.size() / size_of(field.dtype)};
    sum_.merge(no_data_.measure(row, own_));
    return {};
  }

  Result<std::string> finish() override { return serialize(sum_); }

 private:
  void mark_taken(const Box& chunk) {
    taken_.assign(chunk.cells(), 0);
    boxes_.for_each_meeting(chunk, [&](const BoxTree::Item& other) {
      if (other.id < blocks_begun_) return;
      const Box both = intersect(chunk, other.box);
      for_each_row(
          both, [&](const Point& row) { std::fill_n(&taken_[chunk.position_of(row)], both.extent[2], 1); });
    });
  }

  void keep_own(ByteSpan values, size_t cell_bytes) {
    own_.clear();
    for (size_t first = taken_.find('\0'); first < taken_.size();) {
      const size_t end = std::min(taken_.find('\1', first), taken_.size());
      const ByteSpan run = values.subspan(first * cell_bytes, (end - first) * cell_bytes);
      own_.insert(own_.end(), run.begin(), run.end());
      first = taken_.find('\0', end);
    }
  }

  const AnalysisShare& share_;
  NoData no_data_;
  BoxTree boxes_;
  uint32_t blocks_begun_ = 0;
  std::string taken_;  // For each of a chunk's cells, 1 if a later box has it.
  std::vector<std::byte> own_;
  Stats sum_;
};

class RecountReducer final : public Reducer {
 public:
  RecountReducer(Dtype dtype, std::optional<Stats>& result) : dtype_(dtype), result_(result) {}

  Result<> add(std::string_view part) override {
    const Result<Stats> stats = deserialize<Stats>(bytes_of(part));
    if (!stats || !stats_fit(*stats, dtype_, cells_counted(*stats)))
      return fail(Code::kCorrupt, "a share has impossible statistics");
    sum_.merge(*stats);
    return {};
  }

  Result<Json> finish(Attachments& /*attachments*/) override {
    result_ = std::move(sum_);
    return Json::object();
  }

 private:
  Dtype dtype_;
  std::optional<Stats>& result_;
  Stats sum_;
};

}  // namespace

std::unique_ptr<Mapper> recount_mapper(const AnalysisShare& share) {
  return std::make_unique<RecountMapper>(share);
}

std::unique_ptr<Reducer> recount_reducer(Dtype dtype, std::optional<Stats>& result) {
  return std::make_unique<RecountReducer>(dtype, result);
}

}  // namespace tp::analysis
