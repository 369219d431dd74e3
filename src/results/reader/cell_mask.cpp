#include "results/reader/cell_mask.hpp"

#include <bit>
#include <cstring>

namespace tp {
namespace {

constexpr uint64_t kWordBits = 64;
constexpr uint64_t kBitsInARank = 4 * kWordBits;

// std::popcount is a call into the compiler's library, unless the build is for certain processors.
constexpr uint64_t ones_in(uint64_t word) {
  word -= word >> 1U & 0x5555555555555555;
  word = (word & 0x3333333333333333) + (word >> 2U & 0x3333333333333333);
  return ((word + (word >> 4U)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56U;
}

}  // namespace

CellMask::CellMask(size_t first_axis, std::span<const uint64_t> lengths, const uint8_t* bits)
    : first_axis_(first_axis), last_axis_(first_axis + lengths.size() - 1), bits_(bits) {
  Point own = kOnes;
  std::ranges::copy_backward(lengths, own.end());
  domain_ = Box::of({}, own);
  size_ = domain_.cells();
  ranks_.reserve(size_ / kBitsInARank + 2);
  ranks_.push_back(0);
  for (uint64_t place = 0; place < size_; place += kBitsInARank)
    ranks_.push_back(ranks_.back() + count_between(place, std::min(place + kBitsInARank, size_)));
}

uint64_t CellMask::bits_between(uint64_t place, uint64_t end) const {
  const uint8_t* const first = bits_ + place / 8;
  const uint64_t skipped = place % 8;
  uint64_t word = 0;
  if (size_ - (place - skipped) > kWordBits) {
    std::memcpy(&word, first, sizeof word);
    word = word >> skipped | uint64_t{first[sizeof word]} << 1U << (kWordBits - 1 - skipped);
  } else {
    std::memcpy(&word, first, (size_ + 7) / 8 - place / 8);
    word >>= skipped;
  }
  return end - place < kWordBits ? word & ~(UINT64_MAX << (end - place)) : word;
}

uint64_t CellMask::count_between(uint64_t place, uint64_t end) const {
  uint64_t count = 0;
  for (; place < end; place += kWordBits) count += ones_in(bits_between(place, end));
  return count;
}

template <class Visit>
bool CellMask::for_each_in(const Box& box, Visit visit) const {
  Point first{};
  Point lengths = kOnes;
  uint64_t pitch = 1;
  for (size_t axis = first_axis_; axis < kMaxAxes; ++axis) {
    if (covers(axis)) {
      first[axis + kMaxAxes - 1 - last_axis_] = box.first()[axis];
      lengths[axis + kMaxAxes - 1 - last_axis_] = box.lengths()[axis];
    } else {
      pitch *= box.lengths()[axis];
    }
  }
  const Box own = Box::of(first, lengths);
  const Box both = intersect(own, domain_);
  Box first_rows = both;
  first_rows.extent[1] = 1;
  bool going_on = true;
  for_each_row(first_rows, [&](const Point& corner) {
    uint64_t start = domain_.position_of(corner);
    uint64_t position = own.position_of(corner);
    for (uint64_t row = 0; going_on && row < both.extent[1]; ++row) {
      for (uint64_t done = 0; going_on && done < both.extent[2]; done += kWordBits) {
        const uint64_t bits = bits_between(start + done, start + both.extent[2]);
        going_on = bits == 0 || visit(bits, (position + done) * pitch, start + done);
      }
      start += domain_.extent[2];
      position += own.extent[2];
    }
  });
  return going_on;
}

bool CellMask::meets(const Box& box) const {
  return !for_each_in(box, [](uint64_t, uint64_t, uint64_t) { return false; });
}

uint64_t CellMask::count_in(const Box& box) const {
  uint64_t count = 0;
  for_each_in(box, [&](uint64_t bits, uint64_t, uint64_t) {
    count += ones_in(bits);
    return true;
  });
  return count;
}

std::vector<CellMask::Stretch> CellMask::stretches_in(const Box& box) const {
  std::vector<Stretch> stretches;
  stretches.reserve(std::min(box.cells(), size_) / kWordBits);
  for_each_in(box, [&](uint64_t bits, uint64_t position, uint64_t place) {
    const uint64_t rank = ranks_[place / kBitsInARank] + count_between(place - place % kBitsInARank, place);
    stretches.push_back({bits, position, rank});
    return true;
  });
  return stretches;
}

}  // namespace tp
