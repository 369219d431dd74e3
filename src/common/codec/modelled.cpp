#include "common/codec/modelled.hpp"

#include "common/codec/encode.hpp"
#include "common/codec/frame.hpp"
#include "common/codec/interpolation.hpp"
#include "common/codec/lattice.hpp"
#include "common/codec/layout.hpp"
#include "common/codec/mask.hpp"
#include "common/codec/parameters.hpp"
#include "common/codec/plateau.hpp"
#include "common/codec/quantise.hpp"
#include "common/codec/units.hpp"
#include "common/codec/wave_chunk.hpp"
#include "common/codec/wave_shape.hpp"

namespace tp::codec {
namespace {

struct ModelMemory {
  Scratch cells{kMaxChunkBytes, kMaxChunkBytes};
  Scratch given_cells{kMaxChunkBytes};
  Scratch given_mask{kMaxChunkCells};
  Scratch mask{kMaxChunkCells, 3 * kMaxChunkCells + kVectorBytes};  // As the Layout arranges it.
};

const ModelMemory& model_memory() { return per_thread<ModelMemory>(); }

// Sets both masks from the workspace's runs. Returns the arranged one, or null if there are no escapes.
const uint8_t* mask_of_runs(const Layout& layout, size_t runs) {
  if (runs == 0) return nullptr;
  auto* given = model_memory().given_mask.as<uint8_t>();
  std::fill_n(given, cells_in(layout.extent()), 0);
  const auto* lengths = Workspace::of_this_thread().runs.as<uint32_t>();
  uint8_t* next = given;
  for (size_t run = 0; run < runs; run += 2) next = std::fill_n(next + lengths[run], lengths[run + 1], 1);
  layout.arrange(given, model_memory().mask.as<uint8_t>());
  return model_memory().mask.as<uint8_t>();
}

// Adds the arranged mask and the workspace's patterns to a body.
Buffer framed(Method method, const Layout& layout, std::span<const uint8_t> body, uint32_t escapes,
              ByteSpan decoded) {
  const uint32_t cells = cells_in(layout.extent());
  std::vector<uint8_t> mask;
  Buffer patterns;
  if (escapes > 0) {
    const size_t width = decoded.size() / cells;
    mask = write_mask(layout.extent(), model_memory().mask.as<uint8_t>());
    patterns =
        encode_patterns(width, {Workspace::of_this_thread().patterns.as<std::byte>(), escapes * width});
  }
  return write_frame({method, cells, hash_of_values(decoded), escapes, body, mask, patterns.span()});
}

// If the mask has more ones than there are patterns, the last runs are left out.
void place_patterns(const Layout& layout, ByteSpan patterns, std::span<std::byte> values) {
  const std::span given(model_memory().given_mask.as<uint8_t>(), cells_in(layout.extent()));
  const size_t width = values.size() / given.size();
  layout.restore(model_memory().mask.as<uint8_t>(), given.data());
  for_masked_runs(given, [&](size_t first, size_t count) {
    const size_t bytes = std::min(count * width, patterns.size());
    std::memcpy(&values[first * width], patterns.data(), bytes);
    patterns = patterns.subspan(bytes);
  });
}

// Makes escapes of the arranged codes' plateau, if they have one. Returns how many.
template <class T>
size_t escape_plateau(const Layout& layout, ByteSpan decoded) {
  const std::span mask(model_memory().mask.as<uint8_t>(), cells_in(layout.extent()));
  const size_t cells = mask_plateau({model_memory().cells.as<uint32_t>(), mask.size()}, mask.data());
  if (cells == 0) return 0;
  const size_t one = layout.given_index(std::ranges::find(mask, 1) - mask.begin());
  std::fill_n(Workspace::of_this_thread().patterns.as<T>(), cells, load<T>(&decoded[one * sizeof(T)]));
  return cells;
}

// The lattice has 32 bits. Narrower codes are extended as their cells are, and wider ones by their sign.
template <class T, class Code>
using Extended =
    std::conditional_t<std::signed_integral<T> || sizeof(Code) == 8, std::make_signed_t<Code>, Code>;

template <class T, class Code>
Buffer write_lattice_as(const ChunkHeader& header, const Layout& layout, ByteSpan decoded) {
  const std::span codes(Workspace::of_this_thread().codes.as<Extended<T, Code>>(), header.cells);
  if constexpr (sizeof(Code) == 8) {
    if (!std::ranges::all_of(codes, [](int64_t code) { return std::in_range<int32_t>(code); })) return {};
  }
  auto* cells = model_memory().cells.as<uint32_t>();
  layout.arrange(codes.data(), cells);
  TokenWriter writer;
  if constexpr (std::is_floating_point_v<T>) put_quantiser<T>(header, writer.bits());
  const uint8_t* mask = mask_of_runs(layout, header.runs);
  size_t escapes = header.escapes;
  if (std::is_floating_point_v<T> && escapes == 0) {
    escapes = escape_plateau<T>(layout, decoded);
    mask = escapes == 0 ? nullptr : model_memory().mask.as<uint8_t>();
  }
  write_lattice(layout.extent(), cells, mask, writer);
  return framed(Method::kLattice, layout, writer.finish(kLatticeContexts), escapes, decoded);
}

template <class T>
void read_lattice_as(const Frame& frame, const Layout& layout, const uint8_t* mask,
                     std::span<std::byte> values) {
  TokenReader reader(frame.body, kLatticeContexts);
  auto* cells = model_memory().cells.as<uint32_t>();
  const auto* extended = model_memory().cells.as<int32_t>();
  if constexpr (std::is_integral_v<T>) {
    read_lattice(layout.extent(), cells, mask, reader);
    layout.each([extended, to = values.data()](size_t given, size_t arranged) {
      store(to + given * sizeof(T), static_cast<T>(extended[arranged]));
    });
  } else {
    const Quantiser<T> quantiser = get_quantiser<T>(reader.bits());
    read_lattice(layout.extent(), cells, mask, reader);
    with_code<T>(quantiser.method, [&]<class Code>(Code /*zero*/) {
      auto* codes = Workspace::of_this_thread().codes.as<Code>();
      layout.restore(extended, codes);
      dequantise(quantiser, codes, values);
    });
  }
}

// Where the cells are in the chunk's own order.
float* given_cells(const Layout& layout) {
  return (layout.moves_cells() ? model_memory().given_cells : model_memory().cells).as<float>();
}

template <class T>
void restore_values(const Units<T>& units, const Layout& layout, std::span<std::byte> values) {
  if (layout.moves_cells()) layout.restore(model_memory().cells.as<float>(), given_cells(layout));
  from_units(units, given_cells(layout), values);
}

template <class T>
void read_interpolated_as(const Frame& frame, const Layout& layout, const uint8_t* mask,
                          std::span<std::byte> values) {
  TokenReader reader(frame.body, kPassContexts);
  const auto number = [&] { return std::bit_cast<T>(get_word<T>(reader.bits())); };
  const Units<T> units{.least = number(), .most = number(), .step = number()};
  read_interpolated(layout.extent(), model_memory().cells.as<float>(), mask, reader);
  restore_values(units, layout, values);
}

}  // namespace

template <class T>
Buffer write_interpolated_chunk(const Quantiser<T>& grid, const Survey<T>& found, const Extent& extent,
                                const ChunkHeader& header, ByteSpan values) {
  const std::optional<Units<T>> units = choose_units(grid.tolerance, found);
  if (!units) return {};
  const Layout layout(extent);
  auto* cells = model_memory().cells.as<float>();
  to_units(*units, values, given_cells(layout));
  if (layout.moves_cells()) layout.arrange(given_cells(layout), cells);
  const uint8_t* mask = mask_of_runs(layout, header.runs);
  if (mask != nullptr) repeat_into_masked({mask, header.cells}, cells);
  if (!is_smooth(layout.extent(), cells, mask)) return {};
  TokenWriter writer;
  for (const T number : {units->least, units->most, units->step})
    put_word<T>(std::bit_cast<Bits<T>>(number), writer.bits());
  write_interpolated(layout.extent(), cells, mask, writer);

  const Workspace& space = Workspace::of_this_thread();
  const std::span decoded(space.decoded.as<std::byte>(), values.size());
  restore_values(*units, layout, decoded);
  if (mask != nullptr)
    place_patterns(layout, {space.patterns.as<std::byte>(), header.escapes * sizeof(T)}, decoded);
  if (!keeps_bound(grid, values, decoded)) return {};
  return framed(Method::kInterpolated, layout, writer.finish(kPassContexts), header.escapes, decoded);
}

template Buffer write_interpolated_chunk(const Quantiser<float>&, const Survey<float>&, const Extent&,
                                         const ChunkHeader&, ByteSpan);
template Buffer write_interpolated_chunk(const Quantiser<double>&, const Survey<double>&, const Extent&,
                                         const ChunkHeader&, ByteSpan);

Buffer write_lattice_chunk(Dtype dtype, const Extent& extent, const ChunkHeader& header, ByteSpan decoded) {
  return with_scalar(dtype, [&]<class T>(T /*zero*/) {
    return with_code<T>(header.method, [&]<class Code>(Code /*zero*/) {
      return write_lattice_as<T, Code>(header, Layout(extent), decoded);
    });
  });
}

bool read_modelled(Dtype dtype, const Extent& extent, std::span<const uint8_t> chunk,
                   std::span<std::byte> values, bool skims) {
  const std::optional<Frame> frame = read_frame(chunk);
  if (!frame || frame->cells != cells_in(extent) || components_of(dtype) > 1) return false;
  const bool floats = dtype == Dtype::kFloat32 || dtype == Dtype::kFloat64;
  const bool interpolated = floats && frame->method == Method::kInterpolated;
  const bool is_wave = frame->method == Method::kWave && frame->cells >= kLeastWaveCells;
  if (!interpolated && !is_wave && frame->method != Method::kLattice) return false;
  const std::span patterns(Workspace::of_this_thread().patterns.as<std::byte>(),
                           frame->escapes * size_of(dtype));
  if (!patterns.empty()) {
    const Dtype type = size_of(dtype) == 4 ? Dtype::kUint32 : Dtype::kUint64;
    const Extent row{1, 1, frame->escapes};
    if (!floats || !(skims ? check_chunk(type, row, frame->patterns)
                           : decode_chunk(type, row, frame->patterns, patterns)))
      return false;
  }
  if (skims) return true;
  if (is_wave) return read_wave_chunk(dtype, extent, *frame, values) && hash_of_values(values) == frame->hash;

  const Layout layout(extent);
  auto* mask = patterns.empty() ? nullptr : model_memory().mask.as<uint8_t>();
  if (mask != nullptr) read_mask(layout.extent(), frame->mask, mask);
  with_scalar(dtype, [&]<class T>(T /*zero*/) {
    if constexpr (std::is_floating_point_v<T>) {
      if (interpolated) return read_interpolated_as<T>(*frame, layout, mask, values);
    }
    read_lattice_as<T>(*frame, layout, mask, values);
  });
  if (mask != nullptr) place_patterns(layout, patterns, values);
  return hash_of_values(values) == frame->hash;
}

}  // namespace tp::codec
