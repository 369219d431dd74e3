#include "helper/hold/written_packs.hpp"

namespace tp {
namespace {

// Past these, the assembler reads an index from the store.
constexpr uint64_t kMostKeptIndexBytes = uint64_t{32} << 20;
constexpr uint64_t kMostIndexBytesOfAnAnswer = uint64_t{1} << 20;
constexpr uint64_t kMostSumBytes = uint64_t{256} << 10;
constexpr Duration kKeptWithoutCopies = 120s;

bool has(const std::vector<std::string>& names, const PackWord& pack) {
  return std::ranges::find(names, pack.name) != names.end();
}

// How far into a pack an assembler reads: past the index, to the end of its parts' sum or else their tables.
uint64_t end_of_sum(const Buffer& index) {
  uint64_t end = index.size();
  for (const PackEntry& entry : decode_pack_index(index.span()).value_or(std::vector<PackEntry>())) {
    if (!entry.spread || entry.header.chunks.empty()) continue;
    if (entry.spread->sum.size > 0) return entry.spread->sum.end();
    end = std::max(end, entry.offset + entry.header.chunks.front().size);
  }
  return end;
}

}  // namespace

PackWord word_for(std::string name, const Buffers& pack) {
  PackWord word{std::move(name), total_size(pack)};
  if (pack.front().size() > kMostIndexBytesOfAnAnswer) return word;
  const uint64_t end = end_of_sum(pack.front());
  const uint64_t size = end <= pack.front().size() + kMostSumBytes ? end : pack.front().size();
  for (auto piece = pack.begin(); word.index.size() < size; ++piece) word.index += piece->text();
  return word;
}

PackWord word_for_blocks(std::string name, const PackContents& pack) {
  PackWord word{std::move(name), total_size(pack.pieces)};
  if (total_size(pack.envelopes) <= kMostIndexBytesOfAnAnswer) word.index = join(pack.envelopes).text();
  return word;
}

void WrittenPacks::note(const StepName& step, PackWord pack) {
  forget_old_steps();
  if (index_bytes_ + pack.index.size() > kMostKeptIndexBytes) std::string().swap(pack.index);
  index_bytes_ += pack.index.size();
  Written& written = steps_[step];
  written.packs.push_back(std::move(pack));
  written.last = loop_.now();
}

Flush::Reply WrittenPacks::answer(const Flush& request) {
  Flush::Reply reply;
  const auto written = steps_.find(request.step);
  if (written == steps_.end()) return reply;
  std::erase_if(written->second.packs, [&](const PackWord& pack) {
    const bool is_unfit = has(request.unfit, pack);
    if (is_unfit) index_bytes_ -= pack.index.size();
    return is_unfit;
  });
  uint64_t room = kMostIndexBytesOfAnAnswer;
  for (const PackWord& pack : written->second.packs) {
    if (request.need != Need::kAwaited || has(request.known, pack)) continue;
    reply.packs.push_back({pack.name, pack.size, pack.index.size() <= room ? pack.index : std::string()});
    room -= reply.packs.back().index.size();
  }
  return reply;
}

void WrittenPacks::forget(const StepName& step) {
  const auto written = steps_.extract(step);
  if (!written) return;
  for (const PackWord& pack : written.mapped().packs) index_bytes_ -= pack.index.size();
}

void WrittenPacks::forget_old_steps() {
  const Instant now = loop_.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kKeptWithoutCopies / 8;
  std::vector<StepName> old;
  for (const auto& [step, written] : steps_) {
    if (now - written.last > kKeptWithoutCopies && !has_copies_(step)) old.push_back(step);
  }
  for (const StepName& step : old) forget(step);
}

}  // namespace tp
