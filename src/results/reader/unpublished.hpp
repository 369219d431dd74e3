// The saved blocks of steps that were never published, as the store alone shows them.
#pragma once

#include "common/store/claims.hpp"
#include "results/reader/run.hpp"

namespace tp {

struct RecordSource {
  PackedRecord record;  // Its file is a pack, or a stripe.
  // For a stripe: its records that are in packs, by position, and a file of parity for each that is not.
  std::map<size_t, PackedRecord> siblings;
  std::vector<std::string> parities;
  size_t position = 0;
};

struct SalvageableBlock {
  Slot slot = 0;
  // The records with the digest that the ledger decided. They are equivalent; with none, the block is lost.
  std::vector<RecordSource> copies;
};

struct UnpublishedStep {
  StepIndex index = 0;
  int64_t number = 0;                   // If the writers of a whole step disagree, the first one's.
  std::vector<SalvageableBlock> saved;  // In slot order.
  std::vector<Slot> missing;            // Declared, and not saved according to the snapshot.
  // Of the missing blocks, those that have a record: refused ones, or ones saved after the snapshot.
  std::vector<Slot> unconfirmed;
  // Of a whole step: the parts that no saved ending names. `saved` has those that one does, and the endings.
  std::vector<SalvageableBlock> unended;
  std::vector<std::string> damaged_packs;
  StepLabel label;
  // Overlapping boxes; holes too, in a field whose blocks are all there.
  std::optional<TilingFault> tiling_fault;
};

// The snapshot's blocks for each step that is not published and has either those or files.
Result<std::map<StepIndex, std::vector<SavedBlock>>> unpublished_blocks(const Run& run,
                                                                        const LedgerSnapshot& snapshot);

// Matches one step's saved blocks with the records in its packs and stripes. Fails only if the store does.
Result<UnpublishedStep> examine_step(const Run& run, StepIndex index, std::span<const SavedBlock> saved);

// Of a closed run. Its newest snapshot is its last, unless that is lost.
Result<Currency> currency_when_closed(const Run& run, const StoredSnapshot& stored);
// Of a closed run. False only if `salvage` would succeed, and find nothing.
Result<bool> has_anything_to_salvage(const Run& run);

struct SalvagedBlock {
  const RecordHeader* header = nullptr;
  Buffer values;  // Of its box with its rim.
};
// The first copy that is intact. kCorrupt if there is none.
Result<SalvagedBlock> read_salvaged(const Run& run, StepIndex index, const SalvageableBlock& block);

// What is left of a checked body.
struct EncodedChunks {
  std::span<const StoredChunk> chunks;
  ByteSpan body;

  // Moves past the chunks of the boxes, and puts their cells into the array of `target`, in which they lie.
  Result<> decode_next(std::span<const Box> boxes, Dtype dtype, const Box& target,
                       std::span<std::byte> values);
};

// Gathers the parts of one whole step again. It keeps the pack that it read last, so ask for them by pack.
class PartSalvager {
 public:
  PartSalvager(Run run, StepIndex index) : run_(std::move(run)), index_(index) {}

  // The first copy that is intact. kCorrupt if there is none.
  Result<Record> read(const SalvageableBlock& part);

 private:
  Result<Buffer> body_of(const PackedRecord& record);

  Run run_;
  StepIndex index_;
  std::string file_;
  Buffer pack_;
};

}  // namespace tp
