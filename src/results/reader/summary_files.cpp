#include "results/reader/summary_files.hpp"

#include <set>

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/results.hpp"
#include "common/store/upkeep_files.hpp"

namespace tp {
namespace {

constexpr std::string_view kForgottenPrefix = "forgotten-";
constexpr std::string_view kWitnessSuffix = ".ok";
constexpr uint64_t kGuessedIndexBytes = uint64_t{64} << 10;
constexpr int kMostSummaryListings = 100;

using SummariesByStep = std::map<StepIndex, StoredSummary>;

std::string summaries_folder(const RunId& run) { return layout::run_folder(run) + '/' + kSummariesFolder; }

struct SummaryFile {
  std::string key;
  StepRange steps;
  uint64_t round = 0;
  uint64_t size = 0;
  bool is_there = false;  // Otherwise only its witness is.
  bool operator==(const SummaryFile&) const = default;

  [[nodiscard]] bool meets(const StepRange& other) const {
    return std::max(steps.from, other.from) < std::min(steps.to, other.to);
  }
};

// By their first steps.
Result<std::vector<SummaryFile>> list_summary_files(Store& store, const RunId& run) {
  const std::string folder = summaries_folder(run);
  return store.list(folder).map([&](const std::vector<StoreEntry>& entries) {
    std::vector<SummaryFile> files;
    for (const StoreEntry& entry : entries) {
      const bool is_witness = entry.is_file_ending(kWitnessSuffix);
      const std::string name =
          entry.name.substr(0, entry.name.size() - (is_witness ? kWitnessSuffix.size() : 0));
      const std::vector<std::string_view> parts = split(name, '-');
      if (entry.is_folder || parts.size() != 4 || name.find('.') != std::string::npos) continue;
      const auto from = layout::number_in(parts[0]);
      const auto to = layout::number_in(parts[1]);
      const auto round = layout::number_in(parts[2]);
      const std::string key = fmt::format("{}/{}", folder, name);
      if (from && to && round && (files.empty() || files.back().key != key))
        files.push_back({key, {*from, *to}, *round, entry.size, !is_witness});
    }
    return files;
  });
}

// A listing can miss both a new file and those that it replaces. The next one then differs.
Result<std::vector<SummaryFile>> list_summary_files_at_rest(Store& store, const RunId& run) {
  Result<std::vector<SummaryFile>> files = list_summary_files(store, run);
  for (int listings = 1; files && listings < kMostSummaryListings; ++listings) {
    Result<std::vector<SummaryFile>> again = list_summary_files(store, run);
    if (again && *again == *files) return files;
    files = std::move(again);
  }
  return files ? fail(Code::kUnavailable, "the summaries of {} keep changing", to_string(run)) : files;
}

// A writer that was paused may leave the witness of a file that a rival has taken in.
bool is_stale_witness(const SummaryFile& file, std::span<const SummaryFile> all) {
  return !file.is_there && std::ranges::any_of(all, [&](const SummaryFile& other) {
    return other.is_there && other.round > file.round && other.steps.has(file.steps.to - 1);
  });
}

std::string forgotten_key(const RunId& run, StepIndex end) {
  return fmt::format("{}/{}{:012}", layout::run_folder(run), kForgottenPrefix, end);
}

// It has 0 too.
Result<std::set<StepIndex>> read_forgotten_marks(Store& store, const RunId& run) {
  return store.list(layout::run_folder(run)).map([](const std::vector<StoreEntry>& entries) {
    std::set<StepIndex> ends{0};
    for (const StoreEntry& entry : entries) {
      if (entry.name.starts_with(kForgottenPrefix))
        ends.insert(layout::number_in(entry.name.substr(kForgottenPrefix.size())).value_or(0));
    }
    return ends;
  });
}

Result<StepIndex> first_remembered(Store& store, const RunId& run) {
  return read_forgotten_marks(store, run).map([](const std::set<StepIndex>& ends) { return *ends.rbegin(); });
}

Result<> mark_forgotten(Store& store, const RunId& run, StepIndex end) {
  return read_forgotten_marks(store, run).and_then([&](const std::set<StepIndex>& ends) {
    Result<> done = store.put(forgotten_key(run, std::max(end, *ends.rbegin())), {});
    for (const StepIndex older : ends) {
      if (done && older > 0 && older < end) done = store.remove(forgotten_key(run, older));
    }
    return done;
  });
}

// One part of each of these neighbours, which lie end to end from `offset`.
Result<Buffers> read_summary_parts(Store& store, const std::string& key, uint64_t offset,
                                   std::span<const SummaryEntry> entries,
                                   uint64_t SummaryEntry::*size_of_part) {
  uint64_t size = 0;
  for (const SummaryEntry& entry : entries) size += entry.*size_of_part;
  const Result<Buffer> bytes = size == 0 ? Buffer() : store.read(key, offset, size);
  if (!bytes) return fail(bytes.error());
  if (bytes->size() != size) return damaged(key, "it is cut short");
  Buffers parts;
  for (uint64_t at = 0; const SummaryEntry& entry : entries)
    parts.push_back(bytes->slice(std::exchange(at, at + entry.*size_of_part), entry.*size_of_part));
  return parts;
}

// kNotFound if another file has taken it in.
Result<SummariesByStep> read_summary_file(Store& store, const std::string& key, const StepRange& steps,
                                          SummaryParts parts) {
  Result<Buffer> head = store.read(key, 0, kGuessedIndexBytes);
  const size_t index_bytes = head ? envelope_size(FileKind::kSummaryIndex, head->span()).value_or(0) : 0;
  if (head && index_bytes > head->size()) head = store.read(key, 0, index_bytes);
  if (!head) return fail(head.error());
  const Result<std::vector<SummaryEntry>> index = decode_summary_index(head->span());
  if (!index) return damaged(key, index.error().message);

  std::vector<SummaryEntry> wanted;
  uint64_t figures_at = index_bytes;
  uint64_t attachments_at = index_bytes;
  for (const SummaryEntry& entry : *index) {
    if (steps.has(entry.step)) wanted.push_back(entry);
    figures_at += entry.step < steps.from ? entry.figures_bytes : 0;
    attachments_at += entry.figures_bytes + (entry.step < steps.from ? entry.attachments_bytes : 0);
  }
  const Result<Buffers> figures =
      parts < SummaryParts::kFigures
          ? Buffers(wanted.size())
          : read_summary_parts(store, key, figures_at, wanted, &SummaryEntry::figures_bytes);
  if (!figures) return fail(figures.error());
  const Result<Buffers> attachments =
      parts < SummaryParts::kAll
          ? Buffers(wanted.size())
          : read_summary_parts(store, key, attachments_at, wanted, &SummaryEntry::attachments_bytes);
  if (!attachments) return fail(attachments.error());

  SummariesByStep summaries;
  for (size_t at = 0; at < wanted.size(); ++at) {
    const SummaryEntry& entry = wanted[at];
    if ((parts >= SummaryParts::kFigures && !unwrap_bytes(FileKind::kSummary, (*figures)[at].span())) ||
        (parts == SummaryParts::kAll && checksum((*attachments)[at].span()) != entry.attachments_checksum))
      return damaged(key, "a summary in it is damaged");
    summaries[entry.step] = {entry.step, entry.unix_ms, (*figures)[at], (*attachments)[at]};
  }
  return summaries;
}

// Its name follows from its steps, so attempts that fail again and again take no more room than one.
Result<> write_summary_file(Store& store, const RunId& run, const SummariesByStep& summaries,
                            uint64_t round) {
  if (summaries.empty()) return {};
  std::vector<SummaryEntry> index;
  std::vector<StepIndex> steps;
  Buffers contents(1);
  for (const auto& [step, summary] : summaries) {
    index.push_back({step, summary.unix_ms, summary.figures.size(), summary.attachments.size(),
                     checksum(summary.attachments.span())});
    steps.push_back(step);
    contents.push_back(summary.figures);
  }
  for (const auto& [step, summary] : summaries) {
    if (!summary.attachments.empty()) contents.push_back(summary.attachments);
  }
  contents.front() = wrap(FileKind::kSummaryIndex, index);
  const std::string key = fmt::format("{}/{:012}-{:012}-{:012}-{:016x}", summaries_folder(run), steps.front(),
                                      steps.back() + 1, round, checksum(bytes_of(serialize(steps))));
  return store.put(key, {join(contents)}).and_then([&] {
    return store.put(key + std::string(kWitnessSuffix), {});
  });
}

Result<> remove_summary_file(Store& store, const SummaryFile& file) {
  return store.remove(file.key + std::string(kWitnessSuffix)).and_then([&] {
    return store.remove(file.key);
  });
}

// Gives the bytes freed.
Result<uint64_t> rewrite_summary_file(Store& store, const RunId& run, const SummaryFile& file,
                                      StepIndex first) {
  const Result<SummariesByStep> rest =
      read_summary_file(store, file.key, {first, kMaxSteps}, SummaryParts::kAll);
  if (!rest) return is_damage(rest.error()) ? Result<uint64_t>(0) : fail(rest.error());
  uint64_t freed = file.size;
  for (const auto& [step, summary] : *rest) freed -= std::min(freed, summary.size());
  return write_summary_file(store, run, *rest, file.round + 1)
      .and_then([&] { return remove_summary_file(store, file); })
      .map([&] { return freed; });
}

}  // namespace

Result<std::vector<SummaryEntry>> decode_summary_index(ByteSpan bytes) {
  constexpr uint64_t kMostBytes = uint64_t{1} << 48;
  Result<std::vector<SummaryEntry>> index = unwrap<std::vector<SummaryEntry>>(FileKind::kSummaryIndex, bytes);
  if (!index) return index;
  uint64_t size = 0;
  for (StepIndex next = 0; const SummaryEntry& entry : *index) {
    size += std::min(entry.figures_bytes, kMostBytes) + std::min(entry.attachments_bytes, kMostBytes);
    if (entry.step < next || entry.step >= kMaxSteps || size >= kMostBytes)
      return fail(Code::kCorrupt, "its index is impossible");
    next = entry.step + 1;
  }
  return index;
}

// A file is taken in once it is no more than twice what comes after it. So a summary is written about log2 n
// times, and that many files are below the full size.
Result<> add_summaries(Store& store, const RunId& run, std::vector<StoredSummary> summaries) {
  if (summaries.empty()) return {};
  Result<std::vector<SummaryFile>> files = list_summary_files(store, run);
  if (!files) return fail(files.error());
  const Result<StepIndex> first = files->empty() ? 0 : first_remembered(store, run);
  if (!first) return fail(first.error());
  SummariesByStep all;
  uint64_t size = 0;
  for (StoredSummary& summary : summaries) {
    size += summary.size() + sizeof(SummaryEntry);
    all[summary.step] = std::move(summary);
  }
  uint64_t round = 0;
  std::vector<SummaryFile> needless;
  std::ranges::sort(*files, std::greater(), [](const SummaryFile& file) { return file.steps.to; });
  for (const SummaryFile& file : *files) {
    if (file.steps.to <= *first) needless.push_back(file);
    if (file.steps.to <= *first || !file.is_there) continue;
    if (file.size > 2 * size || size + file.size > kSummaryFileBytes) continue;
    Result<SummariesByStep> older =
        read_summary_file(store, file.key, {*first, kMaxSteps}, SummaryParts::kAll);
    if (!older && is_damage(older.error()))
      continue;  // It stays for `fsck` to name, or a rival has taken it.
    if (!older) return fail(older.error());
    all.merge(*older);
    size += file.size;
    round = std::max(round, file.round + 1);
    needless.push_back(file);
  }
  Result<> done = write_summary_file(store, run, all, round);
  for (const SummaryFile& file : needless) {
    if (done) done = remove_summary_file(store, file);
  }
  for (const SummaryFile& file : *files) {
    if (done && is_stale_witness(file, *files)) done = store.remove(file.key + std::string(kWitnessSuffix));
  }
  return done;
}

Result<> read_summaries(Store& store, const RunId& run, const StepRange& steps, SummaryParts parts,
                        const std::function<Result<>(StoredSummary)>& visit) {
  std::set<std::string> done;
  std::set<StepIndex> visited;
  for (int listings = 0; listings < kMostSummaryListings; ++listings) {
    const Result<std::vector<SummaryFile>> files = list_summary_files_at_rest(store, run);
    if (!files || files->empty()) return files ? Result<>() : fail(files.error());
    const Result<StepIndex> first = first_remembered(store, run);
    if (!first) return fail(first.error());
    const StepRange wanted{std::max(steps.from, *first), steps.to};
    bool has_changed = false;
    for (const SummaryFile& file : *files) {
      if (!file.meets(wanted) || done.contains(file.key) || is_stale_witness(file, *files)) continue;
      if (!file.is_there) return fail(Code::kCorrupt, "the store has lost the summaries in {}", file.key);
      Result<SummariesByStep> summaries = read_summary_file(store, file.key, wanted, parts);
      if (!summaries && summaries.error().code != Code::kNotFound) return fail(summaries.error());
      has_changed |= !summaries;
      if (!summaries) continue;
      done.insert(file.key);
      for (auto& [step, summary] : *summaries) {
        if (Result<> taken = visited.insert(step).second ? visit(std::move(summary)) : Result<>(); !taken)
          return taken;
      }
    }
    if (!has_changed) return {};
  }
  return fail(Code::kUnavailable, "the summaries of {} keep changing", to_string(run));
}

Result<std::map<StepIndex, int64_t>> oldest_summary_dates(Store& store, const RunId& run) {
  const Result<std::vector<SummaryFile>> files = list_summary_files_at_rest(store, run);
  if (!files) return fail(files.error());
  std::map<StepIndex, int64_t> dates;
  for (auto file = files->begin(); file != files->end() && dates.empty(); ++file) {
    const Result<> read = read_summaries(store, run, {0, file->steps.to}, SummaryParts::kDates,
                                         [&](const StoredSummary& summary) {
                                           dates[summary.step] = summary.unix_ms;
                                           return Result<>();
                                         });
    if (!read) return fail(read.error());
  }
  return dates;
}

// A full store may take the mark only once files have gone. It needs none unless a file has later summaries
// too.
Result<uint64_t> forget_summaries(Store& store, const RunId& run, StepIndex end, Rewriting rewriting) {
  const Result<std::vector<SummaryFile>> files =
      end == 0 ? std::vector<SummaryFile>() : list_summary_files_at_rest(store, run);
  if (!files) return fail(files.error());
  // Only a run with a note can be about to get its first.
  if (end == 0 || (files->empty() && has_file(store, note_key(note_name(run))) == false)) return 0;
  Result<> marked = mark_forgotten(store, run, end);
  uint64_t freed = 0;
  for (const SummaryFile& file : *files) {
    if (file.steps.to > end) continue;
    if (const Result<> removed = remove_summary_file(store, file); !removed) return fail(removed.error());
    freed += file.size;
  }
  for (const SummaryFile& file : *files) {
    if (file.steps.from >= end || file.steps.to <= end) continue;
    if (!marked) marked = mark_forgotten(store, run, end);
    if (!marked) return fail(marked.error());
    if (rewriting == Rewriting::kIfHalfIsFreed && end - file.steps.from < file.steps.to - end) continue;
    const Result<uint64_t> gained = rewrite_summary_file(store, run, file, end);
    if (!gained && gained.error().code != Code::kNoSpace) return gained;
    freed += gained.value_or(0);
  }
  return freed;
}

Result<bool> has_summary_files(Store& store, const RunId& run) {
  return list_summary_files(store, run).map([](const std::vector<SummaryFile>& files) {
    return !files.empty();
  });
}

Result<uint64_t> remove_summary_files(Store& store, const RunId& run) {
  return list_summary_files(store, run)
      .and_then([&](const std::vector<SummaryFile>& files) -> Result<uint64_t> {
        uint64_t freed = 0;
        for (const SummaryFile& file : files) {
          if (const Result<> removed = remove_summary_file(store, file); !removed)
            return fail(removed.error());
          freed += file.size;
        }
        return freed;
      });
}

Result<> copy_summaries(Store& source, const RunId& from, Store& target, const RunId& to, StepIndex end) {
  SummariesByStep batch;
  uint64_t size = 0;
  const auto write = [&] {
    size = 0;
    return write_summary_file(target, to, std::exchange(batch, {}), 0);
  };
  return read_summaries(source, from, {0, end}, SummaryParts::kAll,
                        [&](StoredSummary summary) {
                          size += summary.size();
                          batch[summary.step] = std::move(summary);
                          return size < kSummaryFileBytes ? Result<>() : write();
                        })
      .and_then(write);
}

}  // namespace tp
