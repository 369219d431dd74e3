// Writes a run into a store as a pool would, so that tests can lay out exactly what a reader meets.
#pragma once

#include <functional>

#include "common/format/chunks.hpp"
#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "results/reader/reader.hpp"

namespace tp::testing {

// Whole numbers that float32 holds exactly, and that tell the axes apart. sample.py has the same formula.
inline double cell_value(int64_t seed, uint64_t i, uint64_t j, uint64_t k) {
  return static_cast<double>(seed * 7 + static_cast<int64_t>(i * 10007 + j * 101 + k));
}

template <class T>
Buffer values_of(int64_t seed, const Selection& cells) {
  std::vector<T> values;
  values.reserve(cells_in(cells.count));
  const auto at = [&](size_t axis, uint64_t position) {
    return cells.start[axis] + position * cells.stride[axis];
  };
  for (uint64_t i = 0; i < cells.count[0]; ++i) {
    for (uint64_t j = 0; j < cells.count[1]; ++j) {
      for (uint64_t k = 0; k < cells.count[2]; ++k)
        values.push_back(cell_value(seed, at(0, i), at(1, j), at(2, k)));
    }
  }
  return Buffer::copy_of(std::as_bytes(std::span(values)));
}

inline Buffer values_of(Dtype dtype, int64_t seed, const Selection& cells) {
  return dtype == Dtype::kFloat32 ? values_of<float>(seed, cells) : values_of<double>(seed, cells);
}

// Two unequal parts along each of the last axes, for a field of 1, 2, 4 or 8 blocks.
inline Box usual_box(const FieldSpec& field, uint32_t block) {
  Box box{{}, field.shape};
  for (size_t bit = 0; (1U << bit) < field.blocks; ++bit) {
    const size_t axis = 2 - bit;
    const uint64_t cut = field.shape[axis] * 2 / 5;
    const bool upper = ((block >> bit) & 1) != 0;
    box.start[axis] = upper ? cut : 0;
    box.extent[axis] = upper ? field.shape[axis] - cut : cut;
  }
  return box;
}

// The same block and digest, with one chunk that only float64 values could fill.
inline Record too_large_for_float32(Record record) {
  const Buffer body(std::string(max_encoded_size(record.header.box.cells() * sizeof(double)), 'x'));
  record.header.chunks = {{static_cast<uint32_t>(body.size()), checksum(body.span())}};
  record.body = {body};
  return record;
}

// As release 0.3.1 did, for an id with RunUid::of_earlier_release().
inline Result<> declare_as_earlier_release(Store& store, RunInfo info) {
  info.has_intact_mark = info.knows_nesting = true;
  const RunId& id = info.declaration.id;
  return store.put(layout::intact(id), {}).and_then([&] {
    return store.put(layout::declaration(id), {wrap(FileKind::kRunInfo, info)});
  });
}

// A run whose id has no uid gets one that follows from its name.
class RunWriter {
 public:
  RunWriter(Store& store, const Declaration& declaration, uint64_t sequence = 1)
      : store_(store), declaration_(normalize(declaration).value()) {
    RunUid& uid = declaration_.id.uid;
    if (uid == RunUid::kUnknown) uid = uid_from(static_cast<uint64_t>(uid_of_earlier_run(declaration_.id)));
    const RunInfo info{declaration_, "", sequence};
    invariant(uid.has_own_folder() ? declare_run(store_, info).has_value()
                                   : declare_as_earlier_release(store_, info).has_value(),
              "the test's run is declared");
  }

  [[nodiscard]] const RunId& id() const { return declaration_.id; }

  [[nodiscard]] Record record(StepIndex step, Slot slot, int64_t seed, std::optional<Box> box = {}) const {
    const FieldBlock place = declaration_.block_at(slot);
    const FieldSpec& field = declaration_.fields[place.field];
    Record made{id(), {step, slot, {}, box ? *box : usual_box(field, place.block)}};
    std::vector<Digest> digests;
    for (const Chunk& chunk : chunks_of(made.header.box, field.dtype)) {
      const Buffer raw = values_of(field.dtype, seed, {chunk.box.start, chunk.box.extent});
      const EncodedChunk encoded = encode_chunk(codec_settings(field, 0), chunk.box.extent, raw.span());
      digests.push_back(digest_of(raw.span()));
      made.header.stats.merge(encoded.stats);
      made.header.chunks.push_back(
          {static_cast<uint32_t>(encoded.bytes.size()), checksum(encoded.bytes.span())});
      made.body.push_back(encoded.bytes);
    }
    made.header.digest = block_digest(made.header.box, digests);
    return made;
  }

  std::vector<PackedRecord> pack(const std::string& file, const std::vector<Record>& records) {
    const std::string key = layout::step_file(id(), records.front().header.step, file);
    put(key, encode_pack(records));
    const std::vector<PackEntry> entries = read_pack_index(store_, key).value();
    std::vector<PackedRecord> packed;
    packed.reserve(entries.size());
    for (const PackEntry& entry : entries) packed.push_back({file, entry});
    return packed;
  }

  // In a field with holes, block 0 is empty.
  void publish(StepIndex step, int64_t seed, const std::function<void(Manifest&)>& amend = {}) {
    std::vector<Record> records;
    for (const Slot slot : declaration_.slots_in(step)) {
      const FieldBlock place = declaration_.block_at(slot);
      const bool hole = declaration_.fields[place.field].holes && place.block == 0;
      records.push_back(record(step, slot, seed, hole ? std::optional(Box{}) : std::nullopt));
    }
    Manifest manifest = build_manifest(declaration_, step, pack("all.pack", records));
    if (amend) amend(manifest);
    put(layout::manifest(id(), step), {encode_manifest(manifest)});
  }

  void snapshot(uint64_t generation, StepIndex published, const std::vector<Record>& saved) {
    LedgerSnapshot contents{published};
    for (const Record& one : saved)
      contents.blocks.push_back({one.header.step, one.header.slot, one.header.digest});
    put(layout::ledger(id(), generation), {wrap(FileKind::kLedgerSnapshot, contents)});
  }

  void close() { put(layout::closed(id()), {}); }

  void put(const std::string& key, const Buffers& contents) {
    invariant(store_.put(key, contents).has_value(), "the test's store takes a file");
  }

 private:
  Store& store_;
  Declaration declaration_;
};

}  // namespace tp::testing
