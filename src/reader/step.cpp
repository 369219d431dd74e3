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
#include "store/read_ahead.hpp"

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

// Orders batches so that those which `threads` threads take at the same time lie far apart in the array.
// Threads that first touch the same huge page together each have the kernel clear one.
std::vector<ReadAhead::Blocks> spread_out(std::vector<ReadAhead::Blocks> batches, size_t threads) {
  if (threads <= 1) return batches;
  std::ranges::sort(batches, {}, [](const ReadAhead::Blocks& batch) { return batch.front()->box.first(); });
  const size_t share = (batches.size() + threads - 1) / threads;
  std::vector<ReadAhead::Blocks> spread;
  for (size_t round = 0; round < share; ++round) {
    for (size_t at = round; at < batches.size(); at += share) spread.push_back(std::move(batches[at]));
  }
  return spread;
}

// Each chunk that has a selected cell, as a block of its own.
std::vector<StoredBlock> chunk_by_chunk(const ReadAhead::Blocks& blocks, Dtype dtype,
                                        const Selection& cells) {
  std::vector<StoredBlock> pieces;
  for (const StoredBlock* block : blocks) {
    uint64_t offset = block->offset;
    auto stored = block->chunks.begin();
    for (const Chunk& chunk : chunks_of(block->box, dtype)) {
      if (cells.positions_in(chunk.box).cells() > 0)
        pieces.push_back({block->block, block->digest, chunk.box, block->file, offset, {*stored}});
      offset += (stored++)->size;
    }
  }
  return pieces;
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

Step::Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info, StepFields fields,
           std::shared_ptr<AttributeHistory> attributes)
    : store_(std::move(store)),
      info_(std::move(info)),
      fields_(std::make_shared<const StepFields>(std::move(fields))),
      attributes_(std::move(attributes)) {}

int64_t Step::number_of(const Manifest& manifest) const {
  return manifest.whole ? manifest.whole->number : declaration().step_number(manifest.step);
}

Result<Step> Step::with_attributes() const {
  if (!manifest().whole) return *this;
  return attributes_->at(manifest().step).map([this](const StepAttributes& attributes) {
    return Step(store_, info_, fields_->with(attributes), attributes_);
  });
}

Result<std::vector<const FieldResult*>> Step::load(std::span<const uint32_t> ids) const {
  return fields_->load(*store_, ids).map_error([this](const Error& error) {
    return explain(manifest(), error);
  });
}

Result<std::vector<const FieldResult*>> Step::fields() const {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < declaration().fields.size(); ++id) {
    if (fields_->entry(id).manifest != nullptr) ids.push_back(id);
  }
  return load(ids);
}

Result<uint32_t> Step::id_of(std::string_view name, std::optional<uint32_t> level) const {
  std::vector<uint32_t> levels;
  for (const uint32_t id : fields_->ids_of(name)) {
    levels.push_back(fields_->entry(id).level);
    if (!level || level == levels.back()) return id;
  }
  const std::string step = fmt::format("step {} of {}", number(), to_string(declaration().id));
  if (!levels.empty()) {
    return fail(Code::kNotFound, "field '{}' has no level {} in {}: it has {}", name, *level, step,
                fmt::join(levels, ", "));
  }
  if (manifest().whole) return fail(Code::kNotFound, "field {} is not in {}", quoted_text(name), step);
  const Result<uint32_t> position = declaration().field_named(name);
  if (!position) return fail(Code::kNotFound, "{}", position.error().message);
  return fail(Code::kNotFound, "field '{}' is not in {}: it is in one step out of every {}", name, step,
              declaration().fields[*position].every);
}

Result<const FieldResult*> Step::field(std::string_view name, std::optional<uint32_t> level) const {
  return id_of(name, level)
      .and_then([this](const uint32_t& id) {
        return load({&id, 1});
      })
      .map([](const std::vector<const FieldResult*>& one) { return one.front(); });
}

Result<std::string> Step::text(std::string_view name) const {
  const Result<const FieldResult*> found = field(name);
  if (!found) return fail(found.error());
  if (fields_->entry((*found)->field).kind != ArrayKind::kText)
    return fail(Code::kInvalid, "field '{}' is no text", name);
  const Box all = spec(**found).domain();
  std::string bytes(all.cells(), '\0');
  return read(**found, all, std::as_writable_bytes(std::span(bytes))).map([&] { return std::move(bytes); });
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
  if (overlap) std::ranges::sort(blocks, {}, [](const StoredBlock* block) { return block->box.first(); });
  if (overlap || covered != cells.packed().cells()) fill_cells(dtype, hole_value(spec(field)), values);

  if (threads == 0) {
    threads = std::min<uint64_t>({usable_cores(), kMaxDefaultThreads, block_bytes / kBytesPerThread});
  }
  std::vector<StoredBlock> pieces;
  if (!overlap && 2 * blocks.size() <= threads) {
    pieces = chunk_by_chunk(std::exchange(blocks, {}), dtype, cells);
    for (const StoredBlock& piece : pieces) blocks.push_back(&piece);
  }
  ReadAhead ahead(*store_, blocks, dtype, [&](uint32_t file) { return key_of(field, file); });
  const std::vector<ReadAhead::Blocks> batches =
      overlap ? std::vector<ReadAhead::Blocks>{blocks} : spread_out(ahead.batches(), threads);
  const auto read_batch = [&](size_t item) -> Result<> {
    for (const StoredBlock* block : batches[item]) {
      const std::string& key = ahead.key_of(*block);
      Result<> done = cells.dense() ? read_block(ahead, key, *block, dtype, cells.packed(), values,
                                                 threads / batches.size())
                                    : read_strided(ahead, key, *block, dtype, cells, values);
      if (!done) return done;
      ahead.done_with(*block);
    }
    return {};
  };
  return for_each_in_parallel(batches.size(), threads, read_batch).map_error([&](const Error& error) {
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

std::string Step::key_of(const FieldResult& field, uint32_t file) const {
  const Manifest& holder = *fields_->entry(field.field).manifest;
  return layout::step_file(declaration().id, holder.step, holder.files[file]);
}

// A missing file is either a deletion that overtook this reader, or damage to the store.
Error Step::explain(const Manifest& holder, const Error& error) const {
  if (error.code != Code::kNotFound) return error;
  const std::string step = fmt::format("step {} of {}", number_of(holder), to_string(declaration().id));
  const auto now = read_manifest(*store_, info_->declaration, holder.step);
  const Result<bool> deleted = now.and_then([&](const std::optional<Manifest>& manifest) {
    return manifest ? is_deleted(*store_, *info_, *manifest) : true;
  });
  if (!deleted && !is_damage(deleted.error())) return deleted.error();
  if (deleted.value_or(false)) return {Code::kNotFound, step + " has been deleted"};
  return {Code::kCorrupt, fmt::format("a file of {} is missing: {}", step, error.message)};
}

}  // namespace tp
