#include "analysis/pictures/files.hpp"

#include <fmt/format.h>
#include <png.h>

#include <cmath>

#include "analysis/pictures/colours.hpp"

namespace tp::analysis {
namespace {

constexpr uint8_t kBrightest = 254;
constexpr uint8_t kTransparent = 255;

uint8_t palette_entry(double value, ValueRange range) {
  if (!std::isfinite(value)) return kTransparent;
  const double half_span = range.max / 2 - range.min / 2;  // The whole span can overflow.
  const double position = half_span > 0 ? (value / 2 - range.min / 2) / half_span : 0.5;
  return static_cast<uint8_t>(std::lround(position * kBrightest));
}

}  // namespace

Result<Buffer> encode_png(std::span<const double> values, uint32_t width, ValueRange range) {
  std::array<Rgba, 256> palette{};
  for (size_t entry = 0; entry <= kBrightest; ++entry) {
    palette[entry] = colour_at(static_cast<double>(entry) / kBrightest);
  }
  std::vector<uint8_t> pixels(values.size());
  std::ranges::transform(values, pixels.begin(), [&](double value) { return palette_entry(value, range); });

  png_image image{};
  image.version = PNG_IMAGE_VERSION;
  image.width = width;
  image.height = values.size() / width;
  image.format = PNG_FORMAT_RGBA_COLORMAP;
  image.flags = PNG_IMAGE_FLAG_FAST;
  image.colormap_entries = palette.size();
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string bytes(size, '\0');
  const png_int_32 bottom_up = -static_cast<png_int_32>(width);
  if (png_image_write_to_memory(&image, bytes.data(), &size, 0, pixels.data(), bottom_up, palette.data()) ==
      0) {
    return fail(Code::kUnavailable, "cannot make a PNG: {}", static_cast<const char*>(image.message));
  }
  bytes.resize(size);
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
