#include "hold/reserve.hpp"

#include <random>

#include "format/layout.hpp"
#include "node/tidy.hpp"

namespace tp {
namespace {

constexpr std::string_view kSuffix = ".reserve";
constexpr uint64_t kMostPartBytes = uint64_t{8} << 20;
constexpr double kMostScale = 8;  // The absent blocks may compress far better than those that have come.

// Random, for stores that compress or deduplicate.
Buffer filler(uint64_t bytes, std::mt19937_64& random) {
  std::vector<uint64_t> words(bytes / sizeof(uint64_t) + 1);
  std::ranges::generate(words, std::ref(random));
  return Buffer(std::string(reinterpret_cast<const char*>(words.data()), bytes));
}

Result<std::map<std::string, uint64_t>> list_parts(Store& store, const StepName& step) {
  return store.list(layout::step_folder(step.run, step.step)).map([](const std::vector<StoreEntry>& files) {
    std::map<std::string, uint64_t> sizes;
    for (const StoreEntry& file : files) {
      if (file.is_file_ending(kSuffix)) sizes.emplace(file.name, file.size);
    }
    return sizes;
  });
}

Result<uint64_t> packed_bytes(Store& store, const RunId& run, StepIndex step) {
  return store.list(layout::step_folder(run, step)).map([](const std::vector<StoreEntry>& files) {
    uint64_t bytes = 0;
    for (const StoreEntry& file : files) bytes += file.is_file_ending(layout::kPackSuffix) ? file.size : 0;
    return bytes;
  });
}

// Holders write their oldest steps first, so the step before the pack's own is the fuller one.
Result<uint64_t> bytes_to_come(Store& store, const StepName& step, const LaterPack& later) {
  const Result<uint64_t> stored = packed_bytes(store, step.run, step.step);
  if (!stored) return stored;
  const Result<uint64_t> beside = packed_bytes(store, step.run, later.step);
  if (!beside) return beside;
  return packed_bytes(store, step.run, later.step - 1).map([&](uint64_t before) {
    const uint64_t seen = std::max(before, *beside + later.bytes);
    const double factor = std::min(1 / later.present, kMostScale);
    const double scaled = std::min(static_cast<double>(seen) * factor, later.raw_step_bytes);
    const uint64_t whole = std::max(seen, static_cast<uint64_t>(scaled));
    return std::max(whole - std::min(whole, *stored), later.bytes);
  });
}

}  // namespace

double largest_share(const Declaration& declaration, StepIndex step, uint64_t blocks) {
  std::multimap<double, uint64_t, std::greater<>> counts_by_size;
  for (uint32_t index = 0; index < declaration.fields.size(); ++index) {
    const FieldSpec& field = declaration.fields[index];
    const auto bytes = static_cast<double>(cells_in(field.shape) * size_of(field.dtype));
    if (declaration.has_field(step, index)) counts_by_size.emplace(bytes / field.blocks, field.blocks);
  }
  double present = 0;
  double all = 0;
  for (const auto& [size, count] : counts_by_size) {
    const uint64_t taken = std::min(count, blocks);
    blocks -= taken;
    present += size * static_cast<double>(taken);
    all += size * static_cast<double>(count);
  }
  return present > 0 ? present / all : 1;
}

Result<> fill_reserve(Store& store, const StepName& step, const LaterPack& later, uint64_t extra,
                      uint64_t seed) {
  const Result<uint64_t> to_come = bytes_to_come(store, step, later);
  if (!to_come) return fail(to_come.error());
  const uint64_t bytes = *to_come * 3 / 2 + extra;
  const uint64_t parts = (bytes + kMostPartBytes - 1) / kMostPartBytes;
  std::mt19937_64 random(seed);
  for (uint64_t written = 0; written < parts; ++written) {
    const Result<std::map<std::string, uint64_t>> there = list_parts(store, step);
    if (!there) return fail(there.error());
    uint64_t kept = 0;
    for (const auto& [name, size] : *there) kept += size;
    if (kept >= bytes - bytes / 8) break;  // Helpers' estimates differ a little.
    // Those that are at it together then seldom write the same part, and never too many.
    uint64_t part = random() % parts;
    const auto name = [&] { return fmt::format("{}{}", part, kSuffix); };
    while (there->contains(name())) ++part;
    const Buffer contents = filler(std::min(bytes - kept, kMostPartBytes), random);
    const Result<bool> published =
        store.put(layout::step_file(step.run, step.step, name()), {contents}).and_then([&] {
          return tidy_if_published(store, step);
        });
    if (!published) return fail(published.error());
    if (*published) break;
  }
  return {};
}

Result<> free_reserve(Store& store, const StepName& step) {
  const Result<std::map<std::string, uint64_t>> there = list_parts(store, step);
  if (!there) return fail(there.error());
  for (const auto& [name, size] : *there) {
    if (Result<> removed = store.remove(layout::step_file(step.run, step.step, name)); !removed)
      return removed;
  }
  return {};
}

}  // namespace tp
