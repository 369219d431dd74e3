#include "results/reader/unpublished.hpp"

#include "common/format/chunks.hpp"
#include "common/format/labels.hpp"
#include "common/format/layout.hpp"
#include "common/format/stripe.hpp"

namespace tp {
namespace {

using Sources = std::multimap<Slot, RecordSource>;

Result<Stripe> read_stripe(const Run& run, StepIndex index, const std::string& file) {
  return run.store().read_all(layout::step_file(run.id(), index, file)).and_then(decode_stripe);
}

// The entries of the sections before the first whose index is damaged or cut off.
std::vector<PackEntry> entries_before_damage(const Buffer& pack) {
  const auto from = [&](uint64_t offset) { return pack.span().subspan(std::min(offset, pack.size())); };
  uint64_t damaged_at = 0;
  std::ignore = walk_pack_index([&](uint64_t offset) {
    damaged_at = offset;
    return from(offset);
  });
  const Buffer last_section = join(encode_pack({}));
  const auto mended = [&](uint64_t at) { return at == damaged_at ? last_section.span() : from(at); };
  return walk_pack_index(mended).value_or(std::vector<PackEntry>());
}

// A damaged pack gives an error, and still adds what it can.
Result<> add_pack(const Run& run, StepIndex index, const StoreEntry& file, Sources& sources) {
  const std::string key = layout::step_file(run.id(), index, file.name);
  Result<std::vector<PackEntry>> entries = read_pack_index(run.store(), key);
  bool is_whole = entries.has_value();
  if (!entries && entries.error().code == Code::kCorrupt)
    entries = run.store().read_all(key).map(entries_before_damage);
  if (!entries) return fail(entries.error());
  for (const PackEntry& entry : *entries) {
    sources.emplace(entry.header.slot, RecordSource{{file.name, entry}});
    is_whole = is_whole && entry.fits_in(file.size);
  }
  return is_whole ? Result<>() : fail(Code::kCorrupt, "{} is damaged", key);
}

// The same values may have been encoded otherwise by another sender.
const PackedRecord* find_packed(const Sources& sources, const RecordHeader& header) {
  for (auto [source, end] = sources.equal_range(header.slot); source != end; ++source) {
    const RecordHeader& found = source->second.record.entry.header;
    if (source->second.parities.empty() && found.digest == header.digest &&
        serialize(found.chunks) == serialize(header.chunks))
      return &source->second.record;
  }
  return nullptr;
}

// The stripes that have been read so far: their files by row, by the hash of their records.
using ParityFiles = std::map<uint64_t, std::map<uint32_t, std::string>>;

Result<> add_stripe(const Run& run, StepIndex index, const std::string& file, ParityFiles& files,
                    Sources& sources) {
  return read_stripe(run, index, file).map([&](const Stripe& stripe) {
    std::map<uint32_t, std::string>& rows = files[hash_of_records(stripe)];
    rows[stripe.row] = file;
    for (size_t lost = 0; lost < stripe.members.size(); ++lost) {
      const RecordHeader& header = stripe.members[lost].header;
      RecordSource source{{file, {header}}, {}, {file}, lost};
      for (size_t i = 0; i < stripe.members.size(); ++i) {
        const PackedRecord* sibling = i == lost ? nullptr : find_packed(sources, stripe.members[i].header);
        if (sibling != nullptr) source.siblings.emplace(i, *sibling);
      }
      const auto suffices = [&] {
        return source.siblings.size() + source.parities.size() == stripe.members.size();
      };
      for (const auto& [row, other] : rows) {
        if (row != stripe.row && !suffices()) source.parities.push_back(other);
      }
      if (suffices()) sources.emplace(header.slot, std::move(source));
    }
  });
}

Result<Sources> find_records(const Run& run, UnpublishedStep& step) {
  const Result<std::vector<StoreEntry>> files = run.store().list(layout::step_folder(run.id(), step.index));
  if (!files) return fail(files.error());
  Sources sources;
  ParityFiles parities;
  for (const bool of_packs : {true, false}) {
    for (const StoreEntry& file : *files) {
      if (!file.is_file_ending(of_packs ? layout::kPackSuffix : layout::kStripeSuffix)) continue;
      const Result<> added = of_packs ? add_pack(run, step.index, file, sources)
                                      : add_stripe(run, step.index, file.name, parities, sources);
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

Result<Record> rebuild_record(const Run& run, StepIndex index, const RecordSource& source,
                              const std::function<Result<Buffer>(const PackedRecord&)>& body_of) {
  const Result<Stripe> stripe = read_stripe(run, index, source.record.file);
  if (!stripe) return fail(stripe.error());
  Rebuilding rebuilding(*stripe, source.position);
  for (const std::string& file : std::span(source.parities).subspan(1)) {
    const Result<Stripe> other = read_stripe(run, index, file);
    if (!other) return fail(other.error());
    rebuilding.add_parity(*other);
  }
  for (const auto& [position, sibling] : source.siblings) {
    const Result<Buffer> body = body_of(sibling);
    if (!body) return fail(body.error());
    rebuilding.add(position, {*body});
  }
  return rebuilding.finish();
}

Result<Buffer> read_block_body(const Run& run, StepIndex index, const RecordSource& source) {
  const auto read = [&](const PackedRecord& packed) {
    return run.store().read(layout::step_file(run.id(), index, packed.file), packed.entry.offset,
                            packed.entry.header.body_size());
  };
  if (!source.parities.empty())
    return rebuild_record(run, index, source, read).map([](const Record& record) {
      return join(record.body);
    });
  return read(source.record).and_then([&](const Buffer& body) -> Result<Buffer> {
    const Result<> whole = check_body(source.record.entry.header, body.span());
    if (whole) return body;
    return fail(Code::kCorrupt, "{}: {}", layout::step_file(run.id(), index, source.record.file),
                whole.error().message);
  });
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

// The step has its saved endings so far.
void follow_endings(const Sources& records, std::span<const SavedBlock> saved, UnpublishedStep& step) {
  std::map<std::pair<Slot, Digest>, std::vector<RecordSource>> parts;
  for (const auto& [slot, source] : records)
    parts[{slot, source.record.entry.header.digest}].push_back(source);
  for (const SavedBlock& ending : saved) parts.erase({ending.slot, ending.digest});
  std::vector<PackedRecord> endings;
  for (const SalvageableBlock& ending : step.saved) {
    if (!ending.copies.empty()) endings.push_back(ending.copies.front().record);
  }
  for (const PackedRecord& ending : endings) {
    const RecordHeader& header = ending.entry.header;
    for (uint32_t n = 0; n < header.part->earlier.size(); ++n) {
      step.saved.push_back({part_slot(header.slot, n)});
      if (auto found = parts.extract({part_slot(header.slot, n), header.part->earlier[n].digest}))
        step.saved.back().copies = std::move(found.mapped());
    }
  }
  for (auto& [key, copies] : parts) step.unended.push_back({key.first, std::move(copies)});
  if (!records.empty()) step.number = records.begin()->second.record.entry.header.part->number;
  if (!saved.empty()) step.number = number_in(std::ranges::min(saved, {}, &SavedBlock::slot).digest);
  step.label = agreed_label(endings);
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
  UnpublishedStep step{index, run.declaration().step_number(index)};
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
  if (run.declaration().writers > 0) {
    follow_endings(*records, saved, step);
  } else {
    check_boxes(run.declaration(), step);
  }
  return step;
}

Result<Currency> currency_when_closed(const Run& run, const StoredSnapshot& stored) {
  return read_closing(run.store(), run.id()).map([&](const std::optional<Closing>& closing) {
    if (closing) return stored.generation < closing->generation ? Currency::kSuperseded : Currency::kCurrent;
    return stored.generation == 0 ? Currency::kUnknown : Currency::kCurrent;
  });
}

Result<bool> has_anything_to_salvage(const Run& run) {
  const Result<StoredSnapshot> stored = read_newest_snapshot(run.store(), run.id());
  if (!stored) return fail(stored.error());
  const Result<Currency> currency = currency_when_closed(run, *stored);
  if (!currency) return fail(currency.error());
  if (*currency == Currency::kSuperseded)
    return fail(Code::kCorrupt, "the store has lost the last snapshot of the ledger of {}",
                to_string(run.id()));
  const auto steps = unpublished_blocks(run, stored->snapshot);
  if (!steps) return fail(steps.error());
  for (const auto& [index, saved] : *steps) {
    Result<bool> has = examine_step(run, index, saved).map([&](const UnpublishedStep& step) {
      return !step.saved.empty() || !step.unended.empty() || !step.damaged_packs.empty() ||
             (!step.unconfirmed.empty() && *currency != Currency::kCurrent);
    });
    if (has != false) return has;
  }
  return false;
}

Result<SalvagedBlock> read_salvaged(const Run& run, StepIndex index, const SalvageableBlock& block) {
  const FieldBlock place = run.declaration().block_at(block.slot);
  const Dtype dtype = run.declaration().fields[place.field].dtype;
  Error last{Code::kCorrupt, "its record is not in the store"};
  for (const RecordSource& source : block.copies) {
    const RecordHeader& header = source.record.entry.header;
    const Box box = with_rim(header.box, header.rim);
    const FreshBuffer values(box.cells() * size_of(dtype));
    const Result<> done = read_block_body(run, index, source).and_then([&](const Buffer& body) {
      return EncodedChunks{header.chunks, body.span()}.decode_next(box_and_layers(header.box, header.rim),
                                                                   dtype, box, values.bytes);
    });
    if (done) return SalvagedBlock{&header, values.buffer};
    if (!is_damage(done.error())) return fail(done.error());
    last.message = done.error().message;
  }
  return fail(last);
}

Result<> EncodedChunks::decode_next(std::span<const Box> boxes, Dtype dtype, const Box& target,
                                    std::span<std::byte> values) {
  const size_t cell = size_of(dtype);
  for (const Box& box : boxes) {
    for (const Chunk& chunk : chunks_of(box, dtype)) {
      const FreshBuffer own(chunk.size);
      Result<> decoded = decode_chunk(dtype, chunk.box.folded(), body.first(chunks.front().size), own.bytes);
      if (!decoded) return decoded;
      for_each_row(chunk.box, [&](const Point& row) {
        std::copy_n(&own.bytes[chunk.box.position_of(row) * cell], chunk.box.extent[2] * cell,
                    &values[target.position_of(row) * cell]);
      });
      body = body.subspan(chunks.front().size);
      chunks = chunks.subspan(1);
    }
  }
  return {};
}

Result<Buffer> PartSalvager::body_of(const PackedRecord& record) {
  const std::string key = layout::step_file(run_.id(), index_, record.file);
  if (file_ != record.file) {
    Result<Buffer> bytes = run_.store().read_all(key);
    if (!bytes) return bytes;
    std::tie(file_, pack_) = std::tie(record.file, *bytes);
  }
  Buffers pieces;
  for (const FileRange& range : record.entry.ranges()) {
    if (range.end() > pack_.size()) return fail(Code::kCorrupt, "{} is cut short", key);
    pieces.push_back(pack_.slice(range.offset, range.size));
  }
  return join(pieces);
}

Result<Record> PartSalvager::read(const SalvageableBlock& part) {
  Error last{Code::kCorrupt, "its record is not in the store"};
  for (const RecordSource& source : part.copies) {
    const RecordHeader& header = source.record.entry.header;
    const auto checked = [&](const Buffer& body) {
      return check_body(header, body.span()).map([&] { return Record{run_.id(), header, {body}}; });
    };
    Result<Record> record =
        source.parities.empty()
            ? body_of(source.record).and_then(checked)
            : rebuild_record(run_, index_, source, std::bind_front(&PartSalvager::body_of, this));
    if (record || !is_damage(record.error())) return record;
    last.message = record.error().message;
  }
  return fail(last);
}

}  // namespace tp
