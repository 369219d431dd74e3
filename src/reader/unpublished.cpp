#include "reader/unpublished.hpp"

#include "format/layout.hpp"

namespace tp {
namespace {

Result<std::multimap<Slot, PackedRecord>> find_records(const Run& run, UnpublishedStep& step) {
  const Result<std::vector<StoreEntry>> files = run.store().list(layout::step_folder(run.id(), step.index));
  if (!files) return fail(files.error());
  std::multimap<Slot, PackedRecord> records;
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending(layout::kPackSuffix)) continue;
    const std::string key = layout::step_file(run.id(), step.index, file.name);
    Result<std::vector<PackEntry>> entries = read_pack_index(run.store(), key);
    if (!entries && !is_damage(entries.error())) return fail(entries.error());
    if (!entries) {
      step.damaged_packs.push_back(key);
      continue;
    }
    for (PackEntry& entry : *entries) {
      const Slot slot = entry.header.slot;
      if (entry.header.step == step.index && check_declared(run.declaration(), entry.header)) {
        records.emplace(slot, PackedRecord{file.name, std::move(entry)});
      }
    }
  }
  return records;
}

void check_boxes(Declaration declaration, UnpublishedStep& step) {
  // Where a block is absent, a hole says nothing new.
  const auto allow_holes = [&](Slot slot) {
    declaration.fields[declaration.block_at(slot).field].holes = true;
  };
  std::ranges::for_each(step.missing, allow_holes);
  std::vector<PackedRecord> chosen;
  for (const SalvageableBlock& block : step.saved) {
    if (block.copies.empty()) {
      allow_holes(block.slot);
    } else {
      chosen.push_back(block.copies.front());
    }
  }
  const Manifest manifest = build_manifest(declaration, step.index, chosen);
  step.label = manifest.label;
  step.tiling_fault = check_tiling(declaration, manifest);
}

}  // namespace

Result<std::map<StepIndex, std::vector<SavedBlock>>> unpublished_blocks(const Run& run,
                                                                        const LedgerSnapshot& snapshot) {
  const Result<std::vector<StoreEntry>> folders = run.store().list(layout::steps_folder(run.id()));
  if (!folders) return fail(folders.error());
  return list_steps(run.store(), run.info()).map([&](const std::vector<StepState>& published) {
    std::map<StepIndex, std::vector<SavedBlock>> steps;
    for (const StoreEntry& folder : *folders) {
      if (const std::optional<StepIndex> step = layout::number_in(folder.name)) steps.try_emplace(*step);
    }
    for (const SavedBlock& block : snapshot.blocks) steps[block.step].push_back(block);
    steps.erase(steps.begin(), steps.lower_bound(published.size()));
    return steps;
  });
}

Result<UnpublishedStep> examine_step(const Run& run, StepIndex index, std::span<const SavedBlock> saved) {
  UnpublishedStep step{index};
  const Result<std::multimap<Slot, PackedRecord>> records = find_records(run, step);
  if (!records) return fail(records.error());
  std::map<Slot, Digest> decided;
  for (const SavedBlock& block : saved) decided.emplace(block.slot, block.digest);

  for (const Slot slot : run.declaration().slots_in(index)) {
    const auto digest = decided.find(slot);
    if (digest == decided.end()) {
      step.missing.push_back(slot);
      if (records->contains(slot)) step.unconfirmed.push_back(slot);
      continue;
    }
    step.saved.push_back({slot});
    for (auto [record, end] = records->equal_range(slot); record != end; ++record) {
      if (record->second.entry.header.digest == digest->second)
        step.saved.back().copies.push_back(record->second);
    }
  }
  check_boxes(run.declaration(), step);
  return step;
}

Result<Buffer> read_salvaged(const Run& run, StepIndex index, const SalvageableBlock& block) {
  const FieldBlock place = run.declaration().block_at(block.slot);
  const Dtype dtype = run.declaration().fields[place.field].dtype;
  Error last{Code::kCorrupt, "its record is not in the store"};
  for (const PackedRecord& copy : block.copies) {
    const RecordHeader& header = copy.entry.header;
    const StoredBlock stored{place.block, header.digest, header.box, 0, copy.entry.offset, header.chunks};
    const FreshBuffer values(header.box.cells() * size_of(dtype));
    const Result<> done = read_block(run.store(), layout::step_file(run.id(), index, copy.file), stored,
                                     dtype, header.box, values.bytes);
    if (done) return values.buffer;
    if (!is_damage(done.error())) return fail(done.error());
    last.message = done.error().message;
  }
  return fail(last);
}

}  // namespace tp
