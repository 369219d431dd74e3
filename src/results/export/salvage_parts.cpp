#include "results/export/salvage_parts.hpp"

#include "common/format/chunks.hpp"
#include "common/format/labels.hpp"
#include "common/format/narrowing.hpp"

namespace tp {
namespace {

// Writes the arrays of one part under `base`, and adds a line for each to `lines`.
struct PartFiles {
  const Record& part;
  const PartTable& table;
  const std::filesystem::path& folder;
  std::string base;
  Json& lines;
  Buffer body = join(part.body);

  [[nodiscard]] Json line_for(const Section& section) const {
    return {{"field", section.name},
            {"kind", name_of(section.kind)},
            {"level", section.level},
            {"writer", seat_of(part.header.slot)},
            {"step", part.header.part->number}};
  }

  Result<> write_array(const Section& section, const Box& box, ByteSpan values) {
    const FieldSpec& form = table.forms[section.form];
    const std::string file =
        fmt::format("{}/{}/writer-{}-{}.npy", base, file_name_for(std::string(section.name)),
                    seat_of(part.header.slot), lines.size());
    const std::vector<uint64_t> shape = own_axes(form, box.lengths());
    Json& line = lines.emplace_back(line_for(section));
    line.update({{"start", own_axes(form, box.first())},
                 {"shape", shape},
                 {"max_error", value_error(form, section.error)},
                 {"file", file}});
    if (section.kind == ArrayKind::kBoxes) line["field_shape"] = own_axes(form, form.domain().lengths());
    return write_new_file(folder / file, {bytes_of(npy_header(form.dtype, shape)), values});
  }

  Result<> write(const Section& section) {
    if (section.kind == ArrayKind::kText) lines.emplace_back(line_for(section))["text"] = section.value;
    if (section.kind == ArrayKind::kScalar)
      return write_array(section, {{}, {1, 1, 1}}, bytes_of(section.value));
    const FieldSpec& form = table.forms[section.form];
    EncodedChunks boxes{std::span(part.header.chunks).subspan(section.first_chunk),
                        body.span().subspan(section.offset)};
    EncodedChunks rims{boxes.chunks.subspan(section.chunk_count), boxes.body.subspan(section.size)};
    for (size_t position = 0; const Box& box : table.layouts[section.layout]) {
      const Rim rim = section.rims.empty() ? 0 : section.rims[position++];
      const Box given = with_rim(box, rim);
      const std::vector<Box> all = box_and_layers(box, rim);
      const FreshBuffer values(given.cells() * size_of(form.dtype));
      Result<> done = boxes.decode_next(std::span(all).first(1), form.dtype, given, values.bytes);
      if (done) done = rims.decode_next(std::span(all).subspan(1), form.dtype, given, values.bytes);
      if (done) done = write_array(section, given, values.bytes);
      if (!done) return done;
      if (section.rims.empty() && has_lost_layers(form, box)) lines.back()[kLacksLastLayers] = true;
    }
    return {};
  }
};

Result<> write_part(const Record& part, const std::filesystem::path& folder, std::string base, Json& lines,
                    Json& attributes) {
  const Result<PartTable> table = decode_part_table(part);
  if (!table) return fail(table.error());
  for (const auto& [owner, given] : table->attributes) attributes[owner].update(describe(given));
  PartFiles files{part, *table, folder, std::move(base), lines};
  for (const Section& section : table->sections) {
    if (Result<> done = files.write(section); !done) return done;
  }
  return {};
}

// What lies at one index, by the numbers that its writers gave.
std::map<int64_t, UnpublishedStep> split_by_number(UnpublishedStep all, std::span<const SavedBlock> endings) {
  std::map<Slot, int64_t> numbers;
  for (const SavedBlock& ending : endings) numbers[ending.slot] = number_in(ending.digest);
  std::map<int64_t, UnpublishedStep> steps;
  for (SalvageableBlock& part : all.saved)
    steps[numbers.at(seat_of(part.slot))].saved.push_back(std::move(part));
  for (SalvageableBlock& part : all.unended) {
    UnpublishedStep& step = steps[part.copies.front().record.entry.header.part->number];
    if (std::ranges::binary_search(all.unconfirmed, part.slot)) step.unconfirmed.push_back(part.slot);
    step.unended.push_back(std::move(part));
  }
  for (auto& [number, step] : steps)
    std::tie(step.index, step.number, step.damaged_packs) = std::tie(all.index, number, all.damaged_packs);
  return steps;
}

}  // namespace

Result<> WholeStepSalvage::add(UnpublishedStep found, std::span<const SavedBlock> endings) {
  for (const auto& [number, share] : split_by_number(std::move(found), endings)) {
    Numbered& step = steps_[number];
    step.unconfirmed.insert(share.unconfirmed.begin(), share.unconfirmed.end());
    std::ranges::copy(share.damaged_packs, std::back_inserter(step.damaged_packs));
    for (const SalvageableBlock& part : share.saved) {
      if (!is_ending(part.slot)) continue;
      step.ended.insert(part.slot);
      if (!part.copies.empty())
        step.labels.emplace_back().entry.header.label = part.copies.front().record.entry.header.label;
    }
    if (Result<> done = write(share, step.written); !done) return done;
  }
  return {};
}

Result<> WholeStepSalvage::write(const UnpublishedStep& step, WrittenStep& written) const {
  std::multimap<std::string, std::pair<const SalvageableBlock*, bool>> by_pack;
  for (const std::vector<SalvageableBlock>* parts : {&step.saved, &step.unended}) {
    for (const SalvageableBlock& part : *parts)
      by_pack.insert(
          {part.copies.empty() ? "" : part.copies.front().record.file, {&part, parts == &step.saved}});
  }
  Json& entry = written.entry;
  entry.emplace("unended", Json::array());
  entry.emplace("attributes", Json::object());
  PartSalvager salvager(run_, step.index);
  for (const auto& [file, item] : by_pack) {
    const bool is_saved = item.second;
    Json unsaved_attributes;
    Result<> done = salvager.read(*item.first).and_then([&](const Record& part) {
      return write_part(part, folder_, fmt::format("{}-{}", is_saved ? "step" : "unended", step.number),
                        entry[is_saved ? "blocks" : "unended"],
                        is_saved ? entry["attributes"] : unsaved_attributes);
    });
    if (!done && done.error().code != Code::kCorrupt) return done;
    if (done || !is_saved) continue;
    const uint32_t writer = seat_of(item.first->slot);
    entry["lost"].push_back({{"writer", writer}, {"cause", done.error().message}});
    written.summary.lost.push_back(fmt::format("a part of writer {}: {}", writer, done.error().message));
  }
  written.summary.written = entry["blocks"].size();
  written.summary.unended = entry["unended"].size();
  return {};
}

void WholeStepSalvage::finish(const std::function<void(UnpublishedStep, WrittenStep)>& list) {
  for (auto& [number, step] : steps_) {
    UnpublishedStep outline{
        .number = number, .damaged_packs = std::move(step.damaged_packs), .label = agreed_label(step.labels)};
    for (Slot seat = 0; seat < run_.declaration().writers; ++seat) {
      if (step.ended.contains(seat)) continue;
      outline.missing.push_back(seat);
      if (step.unconfirmed.contains(seat)) outline.unconfirmed.push_back(seat);
    }
    list(std::move(outline), std::move(step.written));
  }
}

}  // namespace tp
