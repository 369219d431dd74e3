#include "results/reader/read_cells.hpp"

#include <fmt/format.h>

#include <limits>
#include <semaphore>

#include "common/base/machine.hpp"
#include "common/format/axes.hpp"
#include "common/format/nodal.hpp"
#include "common/format/text.hpp"
#include "common/store/chunk_reads.hpp"
#include "results/reader/picker.hpp"

namespace tp {
namespace {

// Starting a thread costs about as much as decoding a tenth of this.
constexpr uint64_t kBytesPerThread = uint64_t{1} << 20;
constexpr uint64_t kMaxDefaultThreads = 16;
constexpr uint64_t kMostRawRequestBytes = uint64_t{8} << 20;

// Threads beyond those that decoding can use, which only keep more requests under way. All of a process's
// reads share a few, so that many reads at once do not use up its sockets.
class WaitingThreads {
 public:
  explicit WaitingThreads(size_t wanted) {
    while (count_ < wanted && spare().try_acquire()) ++count_;
  }
  WaitingThreads(const WaitingThreads&) = delete;
  WaitingThreads& operator=(const WaitingThreads&) = delete;
  ~WaitingThreads() {
    if (count_ > 0) spare().release(static_cast<ptrdiff_t>(count_));
  }

  [[nodiscard]] size_t count() const { return count_; }

 private:
  static std::counting_semaphore<>& spare() {
    static std::counting_semaphore<> threads(2 * kMaxDefaultThreads);
    return threads;
  }

  size_t count_ = 0;
};

// Orders requests so that those which `threads` threads take at the same time lie far apart in the array.
// Threads that first touch the same huge page together each have the kernel clear one.
std::vector<ChunkRequest> spread_out(std::vector<ChunkRequest> requests, size_t threads) {
  if (threads <= 1) return requests;
  std::ranges::sort(requests, {},
                    [](const ChunkRequest& request) { return request.front()->chunk.box.first(); });
  const size_t share = (requests.size() + threads - 1) / threads;
  std::vector<ChunkRequest> spread;
  for (size_t round = 0; round < share; ++round) {
    for (size_t at = round; at < requests.size(); at += share) spread.push_back(std::move(requests[at]));
  }
  return spread;
}

uint64_t most_default_threads() { return std::min<uint64_t>(usable_cores(), kMaxDefaultThreads); }

Point usual_chunk(const StoredField& field) {
  if (field.blocks.empty()) return kOnes;
  const Box& box = field.blocks[field.blocks.size() / 2].box;
  if (box.cells() == 0 || !is_block_sized(box, field.spec.dtype)) return kOnes;
  return chunks_of(box, field.spec.dtype).front().box.lengths();
}

class CellReader {
 public:
  CellReader(Store& store, const StoredField& field, const Selection& cells, std::span<std::byte> values,
             size_t threads)
      : store_(store),
        field_(field),
        cells_(cells),
        picker_(cells, usual_chunk(field), threads > 0 ? threads : most_default_threads()),
        values_(values),
        threads_(threads) {}

  Result<> read() {
    if (Result<> listed = list_chunks(); !listed) return listed;
    if (has_holes()) fill_cells(field_.spec.dtype, hole_value(field_.spec), values_);
    return shares_faces(field_.spec) ? read_in_order() : read_side_by_side(threads_);
  }

 private:
  Result<> list_chunks() {
    for (const StoredBlock& block : field_.blocks) {
      if (!picker_.meets(block.box)) continue;
      std::string& key = keys_[block.file];
      if (key.empty()) key = field_.key_of(block.file);
      const Result<std::vector<ChunkRead>> all = chunk_reads(key, block, field_.spec.dtype);
      if (!all) return fail(all.error());
      std::ranges::copy_if(*all, std::back_inserter(chunks_),
                           [this](const ChunkRead& read) { return picker_.meets(read.chunk.box); });
    }
    return {};
  }

  // Unless they share faces, published boxes never overlap. So sums tell.
  [[nodiscard]] bool has_holes() const {
    if (shares_faces(field_.spec)) return true;
    uint64_t stored = 0;
    for (const StoredBlock& block : field_.blocks) stored += block.box.cells();
    if (stored == field_.spec.domain().cells() && (!cells_.padded || picker_.fits(field_.spec.domain())))
      return false;
    uint64_t covered = 0;
    for (const ChunkRead& read : chunks_) covered += picker_.count_in(read.chunk.box);
    return covered * size_of(cells_.type_from(field_.spec.dtype)) != values_.size();
  }

  Result<> place(ChunkDecoder& decoder, ChunkRead& read) const {
    if (cells_.dense()) return decoder.place(read, cells_.packed(), values_);
    return decoder.decode(read).map(
        [&](ByteSpan decoded) { picker_.gather(field_.spec.dtype, read.chunk.box, decoded, values_); });
  }

  // A shared face gets the values of the box that starts there.
  Result<> read_in_order() {
    sort_by_block_start(chunks_);
    ChunkDecoder decoder(field_.spec.dtype);
    for (std::span<ChunkRead> rest = chunks_; !rest.empty();) {
      const Result<size_t> fetched = fetch_leading(store_, rest);
      if (!fetched) return fail(fetched.error());
      for (ChunkRead& read : rest.first(*fetched)) {
        if (Result<> placed = place(decoder, read); !placed) return placed;
      }
      rest = rest.subspan(*fetched);
    }
    return {};
  }

  Result<> read_side_by_side(size_t threads) {
    std::vector<ChunkRead*> wanted;
    uint64_t raw_bytes = 0;
    for (ChunkRead& read : chunks_) raw_bytes += wanted.emplace_back(&read)->chunk.size;
    const size_t decoders =
        threads > 0 ? threads : std::clamp<uint64_t>(raw_bytes / kBytesPerThread, 1, most_default_threads());
    // Each decoder gets a few requests, so that they end at about the same time.
    const uint64_t share = decoders > 1 ? raw_bytes / decoders / 2 : raw_bytes;
    std::vector<ChunkRequest> requests = join_requests(
        std::move(wanted), {.raw_bytes = std::clamp<uint64_t>(share, kMaxChunkBytes, kMostRawRequestBytes)});
    const size_t at_once = threads > 0 ? threads : std::min(requests.size(), store_.calls_at_once());
    const WaitingThreads waiting(std::max(at_once, decoders) - decoders);
    requests = spread_out(std::move(requests), decoders + waiting.count());
    return for_each_in_parallel(requests.size(), decoders + waiting.count(), [&](size_t at) {
      ChunkDecoder decoder(field_.spec.dtype);
      Result<> done = fetch_request(store_, requests[at]);
      for (size_t i = 0; done && i < requests[at].size(); ++i) done = place(decoder, *requests[at][i]);
      return done;
    });
  }

  Store& store_;
  const StoredField& field_;
  const Selection& cells_;
  Picker picker_;
  std::span<std::byte> values_;
  size_t threads_;  // Zero for as many as are useful.
  std::map<uint32_t, std::string> keys_;
  std::vector<ChunkRead> chunks_;  // Those with a selected cell.
};

tl::unexpected<Error> cells_outside(const FieldSpec& field, const Selection& cells) {
  const Point shape = field.domain().lengths();
  std::vector<uint64_t> start;
  std::vector<uint64_t> count;
  std::vector<uint64_t> stride;
  for (size_t axis = kStackAxes - field.outer.size(); axis < kMaxAxes; ++axis) {
    if (!cells.lists[axis].empty() && std::ranges::max(cells.lists[axis]) >= shape[axis]) {
      return fail(Code::kInvalid, "a list has the index {} for an axis of '{}' that has {} cells",
                  std::ranges::max(cells.lists[axis]), field.name, shape[axis]);
    }
    start.push_back(cells.along(axis).start);
    count.push_back(cells.along(axis).count);
    stride.push_back(cells.along(axis).stride);
  }
  return fail(Code::kInvalid, "{} cells from ({}) with strides ({}) do not lie in '{}', which has {}",
              fmt::join(count, "x"), fmt::join(start, ", "), fmt::join(stride, ", "), field.name,
              fmt::join(std::span(shape).last(count.size()), "x"));
}

}  // namespace

double hole_value(const FieldSpec& field) {
  return field.fill_value.value_or(is_integer(field.dtype) ? 0 : std::numeric_limits<double>::quiet_NaN());
}

Result<> check_selection(const FieldSpec& field, const Selection& cells, size_t size_bytes) {
  const Box anywhere = Box::of({}, {INT32_MAX, INT32_MAX, INT64_MAX, INT64_MAX, INT64_MAX});
  if (!(cells.padded ? cells.slices_fit(anywhere) : cells.fits(field.domain())))
    return cells_outside(field, cells);
  const size_t longest = std::ranges::max(cells.lists, {}, std::ranges::size).size();
  const auto is_short = [&](std::span<const uint64_t> list) {
    return !list.empty() && list.size() < longest;
  };
  if (cells.paired && std::ranges::any_of(cells.lists, is_short))
    return fail(Code::kInvalid, "paired lists must be equally long");
  if (cells.mask && longest > 0) return fail(Code::kInvalid, "a mask cannot go with lists");
  const size_t components = components_of(field.dtype);
  if (cells.components.size() > components ||
      std::ranges::any_of(cells.components, [&](uint32_t component) { return component >= components; })) {
    return fail(Code::kInvalid, "'{}' has only {} components", field.name, components);
  }
  // Exact for any array that memory holds, and it cannot overflow.
  auto needed = static_cast<double>(size_of(cells.type_from(field.dtype)));
  for (const uint64_t length : cells.lengths()) needed *= static_cast<double>(length);
  if (static_cast<double>(size_bytes) != needed) {
    return fail(Code::kInvalid, "{} cells of {} take {} bytes, but the array has {}",
                fmt::join(own_axes(field, cells.lengths()), "x"), type_text(cells.type_from(field.dtype)),
                needed, size_bytes);
  }
  return {};
}

Result<> read_cells(Store& store, const StoredField& field, const Selection& cells,
                    std::span<std::byte> values, unsigned threads) {
  const Result<> valid = check_selection(field.spec, cells, values.size());
  if (!valid || values.empty()) return valid;
  return CellReader(store, field, cells, values, threads).read();
}

}  // namespace tp
