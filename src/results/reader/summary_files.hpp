// Where the summaries of a run's dropped steps are stored. Steps are dropped one at a time, and a file for
// each would make a series cost a request for each step. So a new file takes in the newest small ones, which
// are then removed. Every call blocks, and may overlap with any other.
//
//   summaries/FROM-TO-ROUND-HASH      has some of the steps from index FROM to just below TO
//   summaries/FROM-TO-ROUND-HASH.ok   empty; written after that file and removed before it, so its loss shows
//   forgotten-INDEX                   empty; the summaries of the steps before that index are deleted
//
// A file is removed only after one of a higher round has been written with all its summaries that are not
// deleted. So two writers never remove each other's copies.
#pragma once

#include "common/store/deletions.hpp"

namespace tp {

constexpr const char* kSummariesFolder = "summaries";
// A file takes in no other beyond this size. It bounds a writer's memory.
constexpr uint64_t kSummaryFileBytes = uint64_t{16} << 20;

struct StoredSummary {
  StepIndex step = 0;
  int64_t unix_ms = 0;  // When the step appeared.
  Buffer figures;
  Buffer attachments;

  [[nodiscard]] uint64_t size() const { return figures.size() + attachments.size(); }
};

// They are durable once this succeeds.
Result<> add_summaries(Store& store, const RunId& run, std::vector<StoredSummary> summaries);

// Each includes those before it.
enum class SummaryParts : uint8_t { kDates, kFigures, kAll };
// Visits each summary of these steps once, in any order. kCorrupt if a file that may have one is damaged or
// lost.
Result<> read_summaries(Store& store, const RunId& run, const StepRange& steps, SummaryParts parts,
                        const std::function<Result<>(StoredSummary)>& visit);
// The dates of the oldest summaries, by step: about a file's worth. Empty only if there are none.
Result<std::map<StepIndex, int64_t>> oldest_summary_dates(Store& store, const RunId& run);

// A file that also has later summaries must be written anew to free its room.
enum class Rewriting : uint8_t { kAlways, kIfHalfIsFreed };
// Deletes those of the steps before `end`, also if they are only now being written. Gives the bytes freed.
Result<uint64_t> forget_summaries(Store& store, const RunId& run, StepIndex end, Rewriting rewriting);

// For a deleted run, whose writers of summaries look for its mark afterwards.
Result<bool> has_summary_files(Store& store, const RunId& run);
Result<uint64_t> remove_summary_files(Store& store, const RunId& run);

// Copies and checks those of the steps before `end`.
Result<> copy_summaries(Store& source, const RunId& from, Store& target, const RunId& to, StepIndex end);

// What a file starts with, for each of its steps in order. All figures follow, and then all attachments.
struct SummaryEntry {
  StepIndex step = 0;
  int64_t unix_ms = 0;
  uint64_t figures_bytes = 0;
  uint64_t attachments_bytes = 0;
  uint64_t attachments_checksum = 0;
  MSGPACK_DEFINE(step, unix_ms, figures_bytes, attachments_bytes, attachments_checksum)
};
// kCorrupt unless its numbers are safe to use.
Result<std::vector<SummaryEntry>> decode_summary_index(ByteSpan bytes);

}  // namespace tp
