#include "reader/step.hpp"

#include <fmt/format.h>

#include <limits>

#include "base/machine.hpp"
#include "base/parallel.hpp"
#include "codec/levels.hpp"
#include "format/axes.hpp"
#include "format/chunks.hpp"
#include "format/layout.hpp"
#include "format/nodal.hpp"
#include "format/text.hpp"
#include "reader/published.hpp"

namespace tp {
namespace {

// Starting a thread costs about as much as decoding a tenth of this.
constexpr uint64_t kBytesPerThread = uint64_t{1} << 20;
constexpr uint64_t kMaxDefaultThreads = 16;

Result<> read_strided(Store& store, const std::string& key, const StoredBlock& block, Dtype dtype,
                      const Selection& cells, std::span<std::byte> values) {
  const FreshBuffer scratch(std::min<uint64_t>(kMaxChunkBytes, block.box.cells() * size_of(dtype)));
  for (const Chunk& chunk : chunks_of(block.box, dtype)) {
    if (cells.positions_in(chunk.box).cells() == 0) continue;
    const std::span<std::byte> decoded = scratch.bytes.first(chunk.size);
    if (Result<> done = read_block(store, key, block, dtype, chunk.box, decoded); !done) return done;
    cells.gather(dtype, chunk.box, decoded, values);
  }
  return {};
}

// Orders blocks so that those which `threads` threads take at the same time lie far apart in the array.
// Threads that first touch the same huge page together each have the kernel clear one.
std::vector<const StoredBlock*> spread_out(std::vector<const StoredBlock*> blocks, size_t threads) {
  if (threads <= 1) return blocks;
  std::ranges::sort(blocks, {}, [](const StoredBlock* block) { return block->box.first(); });
  const size_t share = (blocks.size() + threads - 1) / threads;
  std::vector<const StoredBlock*> spread;
  for (size_t round = 0; round < share; ++round) {
    for (size_t at = round; at < blocks.size(); at += share) spread.push_back(blocks[at]);
  }
  return spread;
}

Result<> check_request(const FieldSpec& field, const Selection& cells, size_t size_bytes) {
  if (!cells.fits(field.domain())) {
    std::vector<uint64_t> start;
    std::vector<uint64_t> count;
    std::vector<uint64_t> stride;
    for (size_t axis = kStackAxes - field.outer.size(); axis < kMaxAxes; ++axis) {
      start.push_back(cells.along(axis).start);
      count.push_back(cells.along(axis).count);
      stride.push_back(cells.along(axis).stride);
    }
    const Point shape = field.domain().lengths();
    return fail(Code::kInvalid, "{} cells from ({}) with strides ({}) do not lie in '{}', which has {}",
                fmt::join(count, "x"), fmt::join(start, ", "), fmt::join(stride, ", "), field.name,
                fmt::join(std::span(shape).last(count.size()), "x"));
  }
  const size_t components = components_of(field.dtype);
  if (cells.components.size() > components ||
      std::ranges::any_of(cells.components, [&](uint32_t component) { return component >= components; })) {
    return fail(Code::kInvalid, "'{}' has only {} components", field.name, components);
  }
  const uint64_t needed = cells.packed().cells() * size_of(cells.type_from(field.dtype));
  if (size_bytes != needed) {
    return fail(Code::kInvalid, "{} cells of {} take {} bytes, but the array has {}",
                fmt::join(own_axes(field, cells.packed().lengths()), "x"),
                type_text(cells.type_from(field.dtype)), needed, size_bytes);
  }
  return {};
}

}  // namespace

double hole_value(const FieldSpec& field) {
  return field.fill_value.value_or(is_integer(field.dtype) ? 0 : std::numeric_limits<double>::quiet_NaN());
}

Step::Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info,
           std::shared_ptr<const Manifest> manifest, std::shared_ptr<const Manifest> first)
    : store_(std::move(store)),
      info_(std::move(info)),
      manifest_(std::move(manifest)),
      first_(std::move(first)) {}

std::vector<const FieldResult*> Step::fields() const {
  std::vector<const FieldResult*> found;
  for (uint32_t field = 0; field < declaration().fields.size(); ++field) {
    if (const FieldResult* result = find(field)) found.push_back(result);
  }
  return found;
}

Result<const FieldResult*> Step::field(std::string_view name) const {
  const Result<uint32_t> position = declaration().field_named(name);
  if (!position) return fail(Code::kNotFound, "{}", position.error().message);
  if (const FieldResult* result = find(*position)) return result;
  return fail(Code::kNotFound, "field '{}' is not in step {} of {}: it is in one step out of every {}", name,
              number(), to_string(declaration().id), declaration().fields[*position].every);
}

Result<> Step::read(const FieldResult& field, const Selection& cells, std::span<std::byte> values,
                    unsigned threads) const {
  const Dtype dtype = spec(field).dtype;
  if (Result<> valid = check_request(spec(field), cells, values.size()); !valid) return valid;

  std::vector<const StoredBlock*> blocks;
  uint64_t covered = 0;
  uint64_t block_bytes = 0;
  for (const StoredBlock& block : field.blocks) {
    const uint64_t selected = cells.positions_in(block.box).cells();
    if (selected == 0) continue;
    blocks.push_back(&block);
    covered += selected;
    block_bytes += block.box.cells() * size_of(dtype);
  }
  // Other published boxes never overlap, so the sum tells whether there is a hole.
  const bool overlap = shares_faces(spec(field));
  if (overlap) {
    threads = 1;
    std::ranges::sort(blocks, {}, [](const StoredBlock* block) { return block->box.first(); });
  }
  if (overlap || covered != cells.packed().cells()) fill_cells(dtype, hole_value(spec(field)), values);

  if (threads == 0) {
    threads = std::min<uint64_t>({usable_cores(), kMaxDefaultThreads, block_bytes / kBytesPerThread});
  }
  blocks = spread_out(std::move(blocks), threads);
  const auto read_one = [&](size_t item) {
    const StoredBlock& block = *blocks[item];
    const std::string key = key_of(field, block.file);
    return cells.dense() ? read_block(*store_, key, block, dtype, cells.packed(), values)
                         : read_strided(*store_, key, block, dtype, cells, values);
  };
  return for_each_in_parallel(blocks.size(), threads, read_one).map_error([&](const Error& error) {
    return explain(field, error);
  });
}

Result<std::vector<double>> Step::coordinates(const FieldSpec& field, size_t axis) const {
  std::vector<double> values(field.shape[axis]);
  if (!field.stretched[axis]) {
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = field.origin[axis] + field.spacing[axis] * static_cast<double>(i);
    return values;
  }
  const Result<const FieldResult*> holder = this->field(axis_name(field, axis));
  if (!holder) return fail(holder.error());
  const FieldSpec& line = spec(**holder);
  const FreshBuffer stored(values.size() * size_of(line.dtype));
  return read(**holder, Box{{}, line.shape}, stored.bytes).map([&] {
    find_levels(line.dtype, std::nullopt, stored.bytes, values);
    return std::move(values);
  });
}

Result<Buffer> Step::attachment(const FieldResult& field, std::string_view name) const {
  const auto found = std::ranges::find(field.attachments, name, &Attachment::name);
  if (found == field.attachments.end()) {
    return fail(Code::kNotFound, "field '{}' has no attachment '{}' in step {}", spec(field).name, name,
                number());
  }
  Result<Buffer> bytes = store_->read(key_of(field, found->file), found->offset, found->size);
  if (!bytes) return fail(explain(field, bytes.error()));
  if (bytes->size() != found->size || checksum(bytes->span()) != found->checksum) {
    return fail(Code::kCorrupt, "attachment '{}' in {} is damaged", name, key_of(field, found->file));
  }
  return bytes;
}

const Manifest& Step::manifest_with(uint32_t field) const {
  return declaration().fields[field].is_static ? *first_ : *manifest_;
}

const FieldResult* Step::find(uint32_t field) const {
  const std::vector<FieldResult>& results = manifest_with(field).fields;
  const auto found = std::ranges::find(results, field, &FieldResult::field);
  return found == results.end() ? nullptr : &*found;
}

std::string Step::key_of(const FieldResult& field, uint32_t file) const {
  const Manifest& holder = manifest_with(field.field);
  return layout::step_file(declaration().id, holder.step, holder.files[file]);
}

// A missing file is either a deletion that overtook this reader, or damage to the store.
Error Step::explain(const FieldResult& field, const Error& error) const {
  if (error.code != Code::kNotFound) return error;
  const StepIndex index = manifest_with(field.field).step;
  const std::string step =
      fmt::format("step {} of {}", declaration().step_number(index), to_string(declaration().id));
  const auto now = read_manifest(*store_, declaration(), index);
  const Result<bool> deleted = now.and_then([&](const std::optional<Manifest>& manifest) {
    return manifest ? is_deleted(*store_, *info_, *manifest) : true;
  });
  if (!deleted && !is_damage(deleted.error())) return deleted.error();
  if (deleted.value_or(false)) return {Code::kNotFound, step + " has been deleted"};
  return {Code::kCorrupt, fmt::format("a file of {} is missing: {}", step, error.message)};
}

}  // namespace tp
