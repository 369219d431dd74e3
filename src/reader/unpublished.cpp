#include "reader/unpublished.hpp"

#include "format/chunks.hpp"
#include "format/layout.hpp"
#include "format/stripe.hpp"

namespace tp {
namespace {

using Sources = std::multimap<Slot, RecordSource>;

Result<Stripe> read_stripe(const Run& run, StepIndex index, const std::string& file) {
  return run.store().read_all(layout::step_file(run.id(), index, file)).and_then(decode_stripe);
}

Result<> add_pack(const Run& run, StepIndex index, const std::string& file, Sources& sources) {
  return read_pack_index(run.store(), layout::step_file(run.id(), index, file))
      .map([&](const std::vector<PackEntry>& entries) {
        for (const PackEntry& entry : entries)
          sources.emplace(entry.header.slot, RecordSource{{file, entry}});
      });
}

// The same values may have been encoded otherwise by another sender.
const PackedRecord* find_packed(const Sources& sources, const RecordHeader& header) {
  for (auto [source, end] = sources.equal_range(header.slot); source != end; ++source) {
    const RecordHeader& found = source->second.record.entry.header;
    if (source->second.siblings.empty() && found.digest == header.digest &&
        serialize(found.chunks) == serialize(header.chunks))
      return &source->second.record;
  }
  return nullptr;
}

Result<> add_stripe(const Run& run, StepIndex index, const std::string& file, Sources& sources) {
  return read_stripe(run, index, file).map([&](const Stripe& stripe) {
    for (const StripeMember& member : stripe.members) {
      RecordSource source{{file, {member.header}}};
      for (const StripeMember& other : stripe.members) {
        const PackedRecord* sibling = &other == &member ? nullptr : find_packed(sources, other.header);
        if (sibling != nullptr) source.siblings.push_back(*sibling);
      }
      if (source.siblings.size() + 1 == stripe.members.size())
        sources.emplace(member.header.slot, std::move(source));
    }
  });
}

Result<Sources> find_records(const Run& run, UnpublishedStep& step) {
  const Result<std::vector<StoreEntry>> files = run.store().list(layout::step_folder(run.id(), step.index));
  if (!files) return fail(files.error());
  Sources sources;
  for (const auto& [suffix, add] :
       {std::pair(layout::kPackSuffix, &add_pack), std::pair(layout::kStripeSuffix, &add_stripe)}) {
    for (const StoreEntry& file : *files) {
      const Result<> added =
          file.is_file_ending(suffix) ? add(run, step.index, file.name, sources) : Result<>();
      if (!added && !is_damage(added.error())) return fail(added.error());
      if (!added) step.damaged_packs.push_back(layout::step_file(run.id(), step.index, file.name));
    }
  }
  std::erase_if(sources, [&](const auto& item) {
    const RecordHeader& header = item.second.record.entry.header;
    return header.step != step.index || !check_declared(run.declaration(), header);
  });
  return sources;
}

Result<> read_rebuilt(const Run& run, StepIndex index, const RecordSource& source, Dtype dtype,
                      std::span<std::byte> values) {
  const Result<Stripe> stripe = read_stripe(run, index, source.record.file);
  if (!stripe) return fail(stripe.error());
  const RecordHeader& header = source.record.entry.header;
  Rebuilding rebuilding(*stripe, header);
  for (const PackedRecord& sibling : source.siblings) {
    const Result<Buffer> body = run.store().read(layout::step_file(run.id(), index, sibling.file),
                                                 sibling.entry.offset, sibling.entry.header.body_size());
    if (!body) return fail(body.error());
    rebuilding.add({*body});
  }
  const Result<Record> record = rebuilding.finish();
  if (!record) return fail(record.error());
  const Buffer body = join(record->body);
  ByteSpan rest = body.span();
  auto stored = header.chunks.begin();
  for (const Chunk& chunk : chunks_of(header.box, dtype)) {
    const Result<> decoded = decode_chunk(dtype, chunk.box.folded(), rest.first(stored->size),
                                          values.subspan(chunk.offset, chunk.size));
    if (!decoded) return decoded;
    rest = rest.subspan((stored++)->size);
  }
  return {};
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
      chosen.push_back(block.copies.front().record);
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
  const Result<Sources> records = find_records(run, step);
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
      if (record->second.record.entry.header.digest == digest->second)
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
  for (const RecordSource& source : block.copies) {
    const PackedRecord& copy = source.record;
    const RecordHeader& header = copy.entry.header;
    const StoredBlock stored{place.block, header.digest, header.box, 0, copy.entry.offset, header.chunks};
    const FreshBuffer values(header.box.cells() * size_of(dtype));
    const Result<> done = !source.siblings.empty()
                              ? read_rebuilt(run, index, source, dtype, values.bytes)
                              : read_block(run.store(), layout::step_file(run.id(), index, copy.file), stored,
                                           dtype, header.box, values.bytes);
    if (done) return values.buffer;
    if (!is_damage(done.error())) return fail(done.error());
    last.message = done.error().message;
  }
  return fail(last);
}

}  // namespace tp
