#include "reader/step.hpp"

#include <fmt/format.h>

#include <limits>

#include "base/machine.hpp"
#include "base/parallel.hpp"
#include "format/chunks.hpp"
#include "format/layout.hpp"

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
  std::ranges::sort(blocks, {}, [](const StoredBlock* block) { return block->box.start; });
  const size_t share = (blocks.size() + threads - 1) / threads;
  std::vector<const StoredBlock*> spread;
  for (size_t round = 0; round < share; ++round) {
    for (size_t at = round; at < blocks.size(); at += share) spread.push_back(blocks[at]);
  }
  return spread;
}

Result<> check_request(const FieldSpec& field, const Selection& cells, size_t size_bytes) {
  if (!cells.fits(field.shape)) {
    return fail(Code::kInvalid, "{} cells from ({}) with strides ({}) do not lie in '{}', which has {}",
                fmt::join(cells.count, "x"), fmt::join(cells.start, ", "), fmt::join(cells.stride, ", "),
                field.name, fmt::join(field.shape, "x"));
  }
  const uint64_t needed = cells_in(cells.count) * size_of(field.dtype);
  if (size_bytes != needed) {
    return fail(Code::kInvalid, "{} cells of {} take {} bytes, but the array has {}",
                fmt::join(cells.count, "x"), name_of(field.dtype), needed, size_bytes);
  }
  return {};
}

}  // namespace

double hole_value(const FieldSpec& field) {
  return field.fill_value.value_or(std::numeric_limits<double>::quiet_NaN());
}

Step::Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info, Manifest manifest)
    : store_(std::move(store)),
      info_(std::move(info)),
      manifest_(std::make_shared<const Manifest>(std::move(manifest))) {}

Result<const FieldResult*> Step::field(std::string_view name) const {
  const Result<uint32_t> position = declaration().field_named(name);
  if (!position) return fail(Code::kNotFound, "{}", position.error().message);
  const auto found = std::ranges::find(manifest_->fields, *position, &FieldResult::field);
  if (found == manifest_->fields.end()) {
    return fail(Code::kNotFound, "field '{}' is not in step {} of {}: it is in one step out of every {}",
                name, number(), to_string(declaration().id), declaration().fields[*position].every);
  }
  return &*found;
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
  // Published boxes never overlap, so the sum tells whether there is a hole.
  if (covered != cells_in(cells.count)) fill_cells(dtype, hole_value(spec(field)), values);

  if (threads == 0) {
    threads = std::min<uint64_t>({usable_cores(), kMaxDefaultThreads, block_bytes / kBytesPerThread});
  }
  blocks = spread_out(std::move(blocks), threads);
  const auto read_one = [&](size_t item) {
    const StoredBlock& block = *blocks[item];
    const std::string key = key_of(block.file);
    return cells.dense() ? read_block(*store_, key, block, dtype, {cells.start, cells.count}, values)
                         : read_strided(*store_, key, block, dtype, cells, values);
  };
  return for_each_in_parallel(blocks.size(), threads, read_one).map_error([this](const Error& error) {
    return explain(error);
  });
}

Result<Buffer> Step::attachment(const FieldResult& field, std::string_view name) const {
  const auto found = std::ranges::find(field.attachments, name, &Attachment::name);
  if (found == field.attachments.end()) {
    return fail(Code::kNotFound, "field '{}' has no attachment '{}' in step {}", spec(field).name, name,
                number());
  }
  Result<Buffer> bytes = store_->read(key_of(found->file), found->offset, found->size);
  if (!bytes) return fail(explain(bytes.error()));
  if (bytes->size() != found->size || checksum(bytes->span()) != found->checksum) {
    return fail(Code::kCorrupt, "attachment '{}' in {} is damaged", name, key_of(found->file));
  }
  return bytes;
}

std::string Step::key_of(uint32_t file) const {
  return layout::step_file(declaration().id, manifest_->step, manifest_->files[file]);
}

// A missing file is either a deletion that overtook this reader, or damage to the store.
Error Step::explain(const Error& error) const {
  if (error.code != Code::kNotFound) return error;
  const std::string step = fmt::format("step {} of {}", number(), to_string(declaration().id));
  const auto now = read_manifest(*store_, declaration(), manifest_->step);
  if (now && !*now) return {Code::kNotFound, step + " has been deleted"};
  return {Code::kCorrupt, fmt::format("a file of {} is missing: {}", step, error.message)};
}

}  // namespace tp
