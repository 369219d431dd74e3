#include "common/analysis/pictures/files.hpp"

#include <fmt/format.h>
#include <png.h>
#include <zlib.h>

#include <cmath>

#include "common/analysis/pictures/colours.hpp"

namespace tp::analysis {
namespace {

constexpr uint8_t kBrightest = 254;
constexpr uint8_t kTransparent = 255;

std::vector<uint8_t> palette_entries(std::span<const double> values, ValueRange range) {
  const double half_span = range.max / 2 - range.min / 2;  // The whole span can overflow.
  std::vector<uint8_t> entries(values.size());
  std::ranges::transform(values, entries.begin(), [=](double value) {
    if (!std::isfinite(value)) return kTransparent;
    const double position = half_span > 0 ? (value / 2 - range.min / 2) / half_span : 0.5;
    return static_cast<uint8_t>(static_cast<int>(position * 2 * kBrightest + 1) / 2);  // The nearest.
  });
  return entries;
}

void set_palette(png_struct* png, png_info* info, bool has_gaps) {
  static const std::array<png_color, 256> colours = [] {
    std::array<png_color, 256> all{};
    for (size_t entry = 0; entry <= kBrightest; ++entry) {
      const Rgba colour = colour_at(static_cast<double>(entry) / kBrightest);
      all[entry] = {colour[0], colour[1], colour[2]};
    }
    return all;
  }();
  png_set_PLTE(png, info, colours.data(), colours.size());
  if (!has_gaps) return;
  std::array<uint8_t, 256> opacity{};
  std::fill_n(opacity.begin(), kTransparent, UINT8_MAX);
  png_set_tRNS(png, info, opacity.data(), opacity.size(), nullptr);
}

}  // namespace

Buffer encode_png(std::span<const double> values, uint32_t width, ValueRange range) {
  const std::vector<uint8_t> pixels = palette_entries(values, range);
  const auto height = static_cast<uint32_t>(values.size() / width);
  // Only a lack of memory can fail here, and libpng then aborts.
  png_struct* png = png_create_write_struct(PNG_LIBPNG_VER_STRING, nullptr, nullptr, nullptr);
  png_info* info = png_create_info_struct(png);
  invariant(info != nullptr, "libpng has memory for a picture");
  std::string bytes;
  const auto append = [](png_struct* writer, uint8_t* data, size_t size) {
    static_cast<std::string*>(png_get_io_ptr(writer))->append(reinterpret_cast<char*>(data), size);
  };
  png_set_write_fn(png, &bytes, append, [](png_struct* /*writer*/) {});
  png_set_IHDR(png, info, width, height, 8, PNG_COLOR_TYPE_PALETTE, PNG_INTERLACE_NONE,
               PNG_COMPRESSION_TYPE_DEFAULT, PNG_FILTER_TYPE_DEFAULT);
  set_palette(png, info, std::ranges::find(pixels, kTransparent) != pixels.end());
  // Palettes are seldom filtered, but this one is in order, so neighbours predict a pixel.
  png_set_filter(png, PNG_FILTER_TYPE_DEFAULT, PNG_FILTER_PAETH);
  png_set_compression_strategy(png, Z_RLE);
  png_write_info(png, info);
  for (size_t row = height; row > 0; --row) png_write_row(png, &pixels[(row - 1) * width]);
  png_write_end(png, nullptr);
  png_destroy_write_struct(&png, &info);
  return Buffer(std::move(bytes));
}

Buffer encode_npy(std::span<const double> values, std::span<const uint64_t> shape, Dtype dtype) {
  // Format 1.0: a 10-byte preamble that ends with the header's length, here 118, for 128 bytes in all.
  const std::string preamble("\x93NUMPY\x01\x00\x76\x00", 10);
  const std::string header = fmt::format("{{'descr': '<f{}', 'fortran_order': False, 'shape': ({},)}}",
                                         size_of(dtype), fmt::join(shape, ", "));
  const Buffer start(preamble + fmt::format("{:117}\n", header));
  if (dtype == Dtype::kFloat64) return join({start, Buffer::borrow(std::as_bytes(values))});
  const std::vector<float> narrow(values.begin(), values.end());
  return join({start, Buffer::borrow(std::as_bytes(std::span(narrow)))});
}

}  // namespace tp::analysis
