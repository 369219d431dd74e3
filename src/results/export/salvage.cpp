#include "results/export/salvage.hpp"

#include <fmt/format.h>

#include "common/format/narrowing.hpp"
#include "results/export/arrays.hpp"
#include "results/export/salvage_parts.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

Json name_block(const Declaration& declaration, Slot slot) {
  if (declaration.writers > 0) return {{"writer", slot}};
  const FieldBlock place = declaration.block_at(slot);
  return {{"field", declaration.fields[place.field].name}, {"block", place.block}};
}

Json name_blocks(const Declaration& declaration, const std::vector<Slot>& slots) {
  Json names = Json::array();
  for (const Slot slot : slots) names.push_back(name_block(declaration, slot));
  return names;
}

// Adds each block to entry["blocks"] or to entry["lost"].
Result<> write_blocks(const Run& run, const UnpublishedStep& step, const fs::path& folder, Json& entry,
                      SalvagedStep& summary) {
  for (const SalvageableBlock& block : step.saved) {
    const FieldBlock place = run.declaration().block_at(block.slot);
    const FieldSpec& field = run.declaration().fields[place.field];
    Json line = name_block(run.declaration(), block.slot);
    const Result<SalvagedBlock> values = read_salvaged(run, step.index, block);
    if (!values && values.error().code != Code::kCorrupt) return fail(values.error());
    if (!values) {
      line["cause"] = values.error().message;
      entry["lost"].push_back(line);
      summary.lost.push_back(
          fmt::format("block {} of '{}': {}", place.block, field.name, values.error().message));
      continue;
    }
    const RecordHeader& header = *values->header;
    const Box box = with_rim(header.box, header.rim);
    // An empty box may be empty along an axis that the field does not have.
    const std::vector<uint64_t> shape = own_axes(field, box.cells() == 0 ? Point{} : box.lengths());
    const std::string file =
        fmt::format("step-{}/{}/block-{}.npy", step.number, file_name_for(field.name), place.block);
    Result<> done =
        write_new_file(folder / file, {bytes_of(npy_header(field.dtype, shape)), values->values.span()});
    if (!done) return done;
    line.update({{"start", own_axes(field, box.first())},
                 {"shape", shape},
                 {"max_error", value_error(field, header.error)},
                 {"file", file}});
    if (header.rim == 0 && has_lost_layers(field, box)) line[kLacksLastLayers] = true;
    entry["blocks"].push_back(line);
    ++summary.written;
  }
  return {};
}

// A record that a current snapshot lacks was refused. After a superseded one, helpers may hold any block.
void settle_unconfirmed(UnpublishedStep& step, Currency currency) {
  if (currency == Currency::kCurrent) step.unconfirmed.clear();
  if (currency == Currency::kSuperseded) step.unconfirmed = step.missing;
  std::erase_if(step.missing, [&](Slot slot) { return std::ranges::binary_search(step.unconfirmed, slot); });
}

// Completes its summary, and gives its entry in index.json.
Json index_entry(const Declaration& declaration, const UnpublishedStep& step, WrittenStep& written) {
  SalvagedStep& summary = written.summary;
  summary.number = step.number;
  summary.missing = step.missing.size();
  summary.cut_short = std::ranges::count_if(written.entry["blocks"],
                                            [](const Json& line) { return line.contains(kLacksLastLayers); });
  summary.unconfirmed = step.unconfirmed.size();
  if (declaration.writers > 0) summary.unended_by = step.missing;
  Json entry{{"step", step.number}};
  entry.update(describe(step.label));
  entry.update({{"missing", name_blocks(declaration, step.missing)},
                {"unconfirmed", name_blocks(declaration, step.unconfirmed)},
                {"damaged_packs", step.damaged_packs},
                {"tiling_fault", nullptr}});
  if (const std::optional<TilingFault>& fault = step.tiling_fault) {
    summary.tiling_fault = fault->message;
    entry["tiling_fault"] = {{"message", fault->message}, {"blocks", name_blocks(declaration, fault->slots)}};
  }
  entry.update(written.entry);
  return entry;
}

}  // namespace

// Version 1.0 of NumPy's format: magic, a 16-bit length, and a dictionary padded to a multiple of 64 bytes.
std::string npy_header(Dtype dtype, const std::vector<uint64_t>& shape) {
  constexpr std::string_view kMagic("\x93NUMPY\x01\x00", 8);
  std::string text =
      fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({},)}}", numpy_type(dtype),
                  fmt::join(with_component_axis<uint64_t>(dtype, shape, values_in(dtype)), ", "));
  text.append(63 - (kMagic.size() + 2 + text.size()) % 64, ' ').push_back('\n');
  return std::string(kMagic) + static_cast<char>(text.size() % 256) + static_cast<char>(text.size() / 256) +
         text;
}

Result<SalvageReport> salvage(const Run& run, const fs::path& folder, const Progress& progress) {
  // In this order: a snapshot read after the mark of a closed run is its last.
  const Result<bool> closed = run.closed();
  if (!closed) return fail(closed.error());
  const Result<StoredSnapshot> stored = read_newest_snapshot(run.store(), run.id());
  if (!stored) return fail(stored.error());
  if (!*closed && stored->generation == 0) {
    return fail(Code::kInvalid,
                "{} is still open, and only the pool knows which of its blocks are saved: close it with "
                "`tidepool close` first",
                to_string(run.id()));
  }
  const auto steps = unpublished_blocks(run, stored->snapshot);
  if (!steps) return fail(steps.error());
  const Result<Currency> currency =
      *closed ? currency_when_closed(run, *stored) : currency_of(run.store(), run.id(), *stored);
  if (!currency) return fail(currency.error());

  SalvageReport report{*closed, *currency};
  const auto write_all = [&]() -> Result<> {
    Json index = describe(run.info());
    index.update({{"closed", *closed}, {"steps", Json::array()}});
    const auto list = [&](UnpublishedStep step, WrittenStep written) {
      settle_unconfirmed(step, *currency);
      index["steps"].push_back(index_entry(run.declaration(), step, written));
      report.steps.push_back(std::move(written.summary));
    };
    WholeStepSalvage whole(run, folder);
    size_t examined = 0;
    for (const auto& [step_index, saved] : *steps) {
      Result<UnpublishedStep> step = examine_step(run, step_index, saved);
      if (!step) return fail(step.error());
      progress(++examined, steps->size());
      if (run.declaration().writers > 0) {
        if (Result<> done = whole.add(std::move(*step), saved); !done) return done;
      } else if (!step->saved.empty() || (!step->unconfirmed.empty() && *currency != Currency::kCurrent)) {
        WrittenStep written;
        if (Result<> done = write_blocks(run, *step, folder, written.entry, written.summary); !done)
          return done;
        list(std::move(*step), std::move(written));
      }
    }
    whole.finish(list);
    return sync_tree(folder).and_then(
        [&] { return write_new_file(folder / "index.json", {bytes_of(json_text(index))}); });
  };
  return fill_new_folder(folder, write_all).map([&] { return report; });
}

}  // namespace tp
