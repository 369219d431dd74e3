#include "common/format/manifest.hpp"

#include <cmath>

#include "common/format/envelope.hpp"
#include "common/format/labels.hpp"
#include "common/format/layout.hpp"

namespace tp {
namespace {

constexpr uint64_t kMaxFileBytes = uint64_t{1} << 60;

bool lies_in_a_file(const Manifest& manifest, uint32_t file, uint64_t offset) {
  return file < manifest.files.size() && offset <= kMaxFileBytes;
}

Result<> check_blocks(const Declaration& declaration, const Manifest& manifest, const FieldResult& result) {
  const auto first_slot = declaration.slot_of(manifest.step, result.field, 0);
  if (!first_slot) return fail(first_slot.error());
  const FieldSpec& field = declaration.fields[result.field];
  uint32_t next = 0;
  for (const StoredBlock& block : result.blocks) {
    if (block.block < next || block.block >= field.blocks) {
      return fail(Code::kCorrupt, "block {} of field '{}' is out of place", block.block, field.name);
    }
    next = block.block + 1;
    if (auto fits = declaration.check_block(manifest.step, *first_slot + block.block, block.box); !fits) {
      return fits;
    }
  }
  return {};
}

Result<> check_contents(const Declaration& declaration, const Manifest& manifest) {
  if (!std::ranges::all_of(manifest.files, layout::is_file_name)) {
    return fail(Code::kCorrupt, "it names a file outside the step's folder");
  }
  if (manifest.whole.has_value() != (declaration.writers > 0))
    return fail(Code::kCorrupt, "only one of them is of whole steps");
  if (manifest.whole) {
    if (!manifest.fields.empty() || manifest.whole->index_file >= manifest.files.size())
      return fail(Code::kCorrupt, "it names no index");
    return check_whole_step(*manifest.whole);
  }
  uint32_t next = 0;
  for (const FieldResult& result : manifest.fields) {
    if (result.field < next) return fail(Code::kCorrupt, "its fields are out of order");
    if (auto blocks = check_blocks(declaration, manifest, result); !blocks) return blocks;
    if (auto rest = check_result(manifest, declaration.fields[result.field], result); !rest) return rest;
    next = result.field + 1;
  }
  return {};
}

std::vector<const PackedRecord*> one_for_each_slot(std::span<const PackedRecord> records) {
  std::vector<const PackedRecord*> chosen;
  chosen.reserve(records.size());
  for (const PackedRecord& record : records) chosen.push_back(&record);
  const auto slot = [](const PackedRecord* record) { return record->entry.header.slot; };
  std::ranges::stable_sort(chosen, {}, slot);
  chosen.erase(std::ranges::unique(chosen, {}, slot).begin(), chosen.end());
  return chosen;
}

}  // namespace

Result<> check_result(const Manifest& manifest, const FieldSpec& field, const FieldResult& result) {
  uint64_t cells = field.unstored ? field.domain().cells() : 0;
  for (const StoredBlock& block : result.blocks) {
    if (!lies_in_a_file(manifest, block.file, block.offset) ||
        !chunks_fit(block.box, field.dtype, block.chunks)) {
      return fail(Code::kCorrupt, "block {} of field '{}' has impossible chunks", block.block, field.name);
    }
    cells += block.box.cells();
  }
  const std::optional<Stats>& recount = result.recount;
  if (!std::isfinite(result.error) || result.error < 0 || !stats_fit(result.stats, field.dtype, cells) ||
      (recount && !stats_fit(*recount, field.dtype, std::min(cells, cells_counted(*recount))))) {
    return fail(Code::kCorrupt, "field '{}' has impossible statistics", field.name);
  }
  for (const Attachment& attachment : result.attachments) {
    if (!layout::is_file_name(attachment.name) || attachment.size > kMaxFileBytes ||
        !lies_in_a_file(manifest, attachment.file, attachment.offset)) {
      return fail(Code::kCorrupt, "field '{}' has an impossible attachment", field.name);
    }
  }
  return {};
}

Buffer encode_manifest(const Manifest& manifest) {
  return wrap_bytes(FileKind::kManifest, serialize(manifest), manifest.whole ? 2 : 1);
}

Result<> check_manifest(const Declaration& declaration, const Manifest& manifest) {
  return check_contents(declaration, manifest).map_error([](const Error& error) {
    return Error{Code::kCorrupt, "the manifest does not fit its declaration: " + error.message};
  });
}

Result<Manifest> decode_manifest(const Declaration& declaration, ByteSpan bytes) {
  auto manifest = unwrap<Manifest>(FileKind::kManifest, bytes);
  if (!manifest) return manifest;
  if (auto checked = check_manifest(declaration, *manifest); !checked) return fail(checked.error());
  return manifest;
}

Manifest build_manifest(const Declaration& declaration, StepIndex step,
                        std::span<const PackedRecord> records) {
  Manifest manifest{.step = step, .label = agreed_label(records), .run = declaration.id.uid};
  std::vector<FieldResult> results(declaration.fields.size());
  std::map<std::string_view, uint32_t> file_numbers;
  for (const PackedRecord* record : one_for_each_slot(records)) {
    const RecordHeader& header = record->entry.header;
    const auto [file, is_new] = file_numbers.emplace(record->file, manifest.files.size());
    if (is_new) manifest.files.push_back(record->file);
    const FieldBlock place = declaration.block_at(header.slot);
    FieldResult& result = results[place.field];
    result.blocks.push_back(
        {place.block, header.digest, header.box, file->second, record->entry.offset, header.chunks});
    result.stats.merge(header.stats);
    result.error = std::max(result.error, header.error);
  }
  for (uint32_t field = 0; field < results.size(); ++field) {
    results[field].field = field;
    if (declaration.has_field(step, field)) manifest.fields.push_back(std::move(results[field]));
  }
  return manifest;
}

}  // namespace tp
