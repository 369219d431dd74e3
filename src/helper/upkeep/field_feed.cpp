#include "helper/upkeep/field_feed.hpp"

#include <cmath>
#include <cstring>

#include "common/format/box_tree.hpp"
#include "common/format/layout.hpp"
#include "common/format/no_data.hpp"

namespace tp::upkeep {
namespace {

constexpr uint64_t kMostKeptBytes = uint64_t{48} << 20;
constexpr size_t kRowsAhead = 6;
constexpr uint64_t kMostPrefetched = 256;
constexpr size_t kShortRow = 4;  // Those of a halo's layer are not worth a call.

bool is_single(const FieldSpec& field) { return scalar_of(field.dtype) == Dtype::kFloat32; }

uint64_t dot(const Point& cell, const Point& strides) {
  uint64_t sum = 0;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) sum += cell[axis] * strides[axis];
  return sum;
}

// Calls `visit` with where each row of `part` begins in the C-order array of `held`, and in one with
// `strides`.
void for_each_row_of(const Box& part, const Box& held, const Point& strides, const auto& visit) {
  const Point own = expression::strides_of(held.lengths());
  Box planes = Box::of({}, part.lengths());
  planes.extent[1] = 1;
  const uint64_t first = held.position_of(part.first());
  for_each_row(planes, [&](const Point& plane) {
    uint64_t from = first + dot(plane, own);
    uint64_t to = dot(plane, strides);
    for (uint64_t row = 0; row < part.extent[1]; ++row, from += own[3], to += strides[3]) visit(from, to);
  });
}

template <class From, class To>
void convert_row(const std::byte* from, size_t stride, std::span<const From> marks, To* to, size_t count) {
  if (std::is_same_v<From, To> && stride == sizeof(From) && count > kShortRow) {
    std::memcpy(to, from, count * sizeof(To));
    for (const From mark : marks) std::replace(to, to + count, static_cast<To>(mark), static_cast<To>(NAN));
    return;
  }
  for (size_t at = 0; at < count; ++at, from += stride) {
    From value{};
    std::memcpy(&value, from, sizeof value);
    to[at] = std::ranges::count(marks, value) > 0 ? static_cast<To>(NAN) : static_cast<To>(value);
  }
}

}  // namespace

// Along each axis the frame is one range of cells, or several if it goes around.
std::vector<FieldFeed::Piece> FieldFeed::pieces_of(const Box& tile) const {
  std::vector<Piece> pieces{{Box::of({}, kOnes)}};
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (!operand_.axes[axis]) continue;
    const size_t own = *operand_.axes[axis];
    const bool is_of_grid = axis >= kStackAxes;
    const expression::Axis line = is_of_grid ? space_.grid[axis - kStackAxes] : expression::Axis{INT64_MAX};
    const auto halo = static_cast<int64_t>(is_of_grid ? space_.halo[axis - kStackAxes] : 0);
    const int64_t begin = static_cast<int64_t>(tile.first()[axis]) - halo;
    const int64_t end = static_cast<int64_t>(tile.ends()[axis]) + halo;
    std::vector<Piece> longer;
    for (int64_t from = begin, to = 0; from < end; from = to) {
      const bool is_inside = from >= 0 && from < line.length;
      to = is_inside ? std::min(end, line.length) : from + 1;
      if (!is_inside && line.period == 0) continue;
      for (Piece piece : pieces) {
        Point first = piece.box.first();
        Point lengths = piece.box.lengths();
        first[own] = line.cell_at(from);
        lengths[own] = to - from;
        piece.place[own] = from - begin;
        longer.push_back({Box::of(first, lengths), piece.place});
      }
    }
    pieces = std::move(longer);
  }
  return pieces;
}

Result<> FieldFeed::open(const Step& step) {
  const FieldSpec& field = *operand_.field;
  const Result<const FieldResult*> stored = step.field(field.name);
  if (!stored) return fail(stored.error());
  marks_ = exact_marks_of(field);
  const Manifest& holder = *step.outline().entry((*stored)->field).manifest;
  const std::vector<StoredBlock>& blocks = (*stored)->blocks;
  std::vector<BoxTree::Item> items;
  for (uint32_t at = 0; at < blocks.size(); ++at) {
    if (blocks[at].box.cells() > 0) items.push_back({blocks[at].box, at});
  }
  const BoxTree tree(std::move(items));
  std::map<uint32_t, size_t> first_sources;  // By block.
  needs_.resize(space_.tiles.size());
  for (size_t tile = 0; tile < needs_.size(); ++tile) {
    std::vector<size_t>& needs = needs_[tile];
    for (const Piece& piece : pieces_of(space_.tiles[tile])) {
      std::vector<uint32_t> met;
      tree.for_each_meeting(piece.box, [&](const BoxTree::Item& item) { met.push_back(item.id); });
      for (const uint32_t id : met) {
        const StoredBlock& block = blocks[id];
        const auto [known, is_new] = first_sources.try_emplace(id, sources_.size());
        if (is_new) {
          std::string& key = keys_[block.file];
          if (key.empty())
            key = layout::step_file(step.declaration().id, holder.step, holder.files[block.file]);
          const Result<std::vector<ChunkRead>> reads = chunk_reads(key, block, field.dtype);
          if (!reads) return fail(reads.error());
          for (const ChunkRead& read : *reads) sources_.push_back({read});
        }
        for (size_t at = known->second; at < known->second + block.chunks.size(); ++at) {
          Piece part{intersect(piece.box, sources_[at].read.chunk.box), piece.place};
          if (part.box.cells() == 0) continue;
          for (size_t axis = 0; axis < kMaxAxes; ++axis)
            part.place[axis] += part.box.first()[axis] - piece.box.first()[axis];
          sources_[at].uses.push_back({tile, part});
          needs.push_back(at);
        }
      }
    }
    std::ranges::sort(needs, {},
                      [&](size_t at) { return std::pair(sources_[at].read.block->given_start(), at); });
    needs.erase(std::unique(needs.begin(), needs.end()), needs.end());
  }
  return {};
}

void FieldFeed::put(const Piece& piece, const Box& held, ByteSpan cells) {
  const Dtype dtype = operand_.field->dtype;
  with_scalar(dtype, [&]<class From>(From /*zero*/) {
    using To = std::conditional_t<std::is_same_v<From, float>, float, double>;
    const std::vector<From> marks(marks_.begin(), marks_.end());
    const size_t stride = size_of(dtype);
    for (auto& [component, frame] : components_) {
      const std::byte* source = cells.data() + component * sizeof(From);
      To* target = reinterpret_cast<To*>(frame.data()) + dot(piece.place, strides_);
      for_each_row_of(piece.box, held, strides_, [&](uint64_t from, uint64_t to) {
        expression::prefetch(target + to, kRowsAhead * strides_[3] * sizeof(To),
                             std::min(piece.box.extent[2], kMostPrefetched) * sizeof(To));
        convert_row<From, To>(source + from * stride, stride, marks, target + to, piece.box.extent[2]);
      });
    }
  });
}

// Most of a chunk may take only half of the room, since a thin layer saves as much work.
void FieldFeed::keep(Use& use, const Box& held, ByteSpan cells) {
  const Box& box = use.piece.box;
  const size_t cell = size_of(operand_.field->dtype);
  const uint64_t room = 4 * box.cells() > held.cells() ? kMostKeptBytes / 2 : kMostKeptBytes;
  if (!use.kept.empty() || space_.kept_bytes + box.cells() * cell > room) return;
  const FreshBuffer copy(box.cells() * cell);
  for_each_row_of(box, held, expression::strides_of(box.lengths()), [&](uint64_t from, uint64_t to) {
    std::memcpy(&copy.bytes[to * cell], &cells[from * cell], box.extent[2] * cell);
  });
  use.kept = copy.buffer;
  space_.kept_bytes += use.kept.size();
}

// `cells` are the chunk's, or empty if all that this tile needs of it was kept.
void FieldFeed::hand_out(Source& source, size_t tile, ByteSpan cells) {
  const Box& chunk = source.read.chunk.box;
  for (Use& use : source.uses) {
    if (use.tile > tile && !cells.empty()) keep(use, chunk, cells);
    if (use.tile != tile) continue;
    put(use.piece, cells.empty() ? use.piece.box : chunk, cells.empty() ? use.kept.span() : cells);
    space_.kept_bytes -= std::exchange(use.kept, {}).size();
  }
}

Result<> FieldFeed::load(size_t tile) {
  const FieldSpec& field = *operand_.field;
  const Point frame = expression::Frame{space_.tiles[tile], space_.halo}.lengths();
  Point lengths = kOnes;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (operand_.axes[axis]) lengths[*operand_.axes[axis]] = frame[axis];
  }
  strides_ = expression::strides_of(lengths);
  const size_t count = Box::of({}, lengths).cells();
  for (auto& [component, cells] : components_) {
    cells.resize(std::max(cells.size(), (is_single(field) ? count / 2 + 1 : count) + expression::kOverrun));
    if (field.holes && is_single(field)) std::fill_n(reinterpret_cast<float*>(cells.data()), count, NAN);
    if (field.holes && !is_single(field)) std::fill_n(cells.data(), count, NAN);
  }
  const auto must_decode = [&](size_t at) {
    return std::ranges::any_of(sources_[at].uses,
                               [&](const Use& use) { return use.tile == tile && use.kept.empty(); });
  };
  std::vector<ChunkRead> reads;
  for (const size_t at : needs_[tile]) {
    if (must_decode(at)) reads.push_back(sources_[at].read);
  }
  ChunkDecoder decoder(field.dtype);
  size_t fetched = 0;
  for (size_t next = 0; const size_t at : needs_[tile]) {
    Result<ByteSpan> cells;
    if (must_decode(at)) {
      const Result<size_t> more =
          next < fetched ? 0 : fetch_leading(space_.store, std::span(reads).subspan(next));
      if (!more) return fail(more.error());
      fetched += *more;
      cells = decoder.decode(reads[next++]);
      if (!cells) return fail(cells.error());
    }
    hand_out(sources_[at], tile, *cells);
  }
  return {};
}

expression::OperandCells FieldFeed::cells(uint32_t component) const {
  expression::OperandCells cells{{components_.at(component).data(), is_single(*operand_.field)}};
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (operand_.axes[axis]) cells.strides[axis] = strides_[*operand_.axes[axis]];
  }
  return cells;
}

}  // namespace tp::upkeep
