#include "operator/verify/declared_step_check.hpp"

namespace tp::verify {

Result<> DeclaredStepCheck::check_contents() {
  Totals& totals = findings_.totals;
  std::vector<const StoredBlock*> stored(by_rank_.size());
  for (const StoredBlock& block : manifest_.fields[0].blocks) {
    if (std::exchange(stored.at(block.block), &block) != nullptr) {
      breach(Promise::kElastic, fmt::format("block {} is in it twice", block.block));
    }
    for (const StoredChunk& chunk : block.chunks) totals.encoded_bytes += chunk.size;
  }
  totals.blocks = manifest_.fields[0].blocks.size();
  totals.raw_bytes = totals.blocks * workload_.block_bytes();

  for (uint32_t rank = 0; rank < stored.size(); ++rank) {
    const StoredBlock* block = stored[rank];
    const std::optional<uint32_t> variant = check_digest(rank, block != nullptr ? &block->digest : nullptr);
    if (!variant) continue;
    if (block->box == workload_.box_of({recorded_.simulation, rank})) {
      comparable_.push_back({block, *variant});
    } else {
      breach(Promise::kRight, fmt::format("block {} has a box that its rank never sent", rank));
    }
  }
  return {};
}

Result<> DeclaredStepCheck::compare(size_t piece) {
  const Comparable& block = comparable_[piece];
  const auto fill = [&](const Box& box, std::span<std::byte> values) {
    field_.fill({recorded_.simulation, recorded_.step, block.variant}, box, values);
  };
  const Originals originals{fill, [&] { return fmt::format("block {}", block.stored->block); }};
  CellTally tally;
  return compare_block(declaration_.fields[0], manifest_.fields[0], *block.stored, originals, tally)
      .map([&](bool /*was_read*/) {
        const std::lock_guard lock(tally_mutex_);
        tally_.merge(tally);
      });
}

Findings DeclaredStepCheck::finish() {
  // If any cell is missing, that has been reported, and the statistics cannot be checked.
  if (findings_.totals.cells == cells_in(declaration_.fields[0].shape)) {
    for (const std::string& fault : check_field(declaration_.fields[0], manifest_.fields[0], tally_)) {
      breach(Promise::kRight, fault);
    }
  }
  return findings_;
}

}  // namespace tp::verify
