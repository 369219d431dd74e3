// Analyses of a whole field: features, pictures, plug-ins and the recount of shared nodes. They see decoded
// values. The assembler splits a field's blocks into shares, helpers map the shares, and the assembler merges
// what they return. The result does not depend on how the blocks were shared out. These calls block.
#pragma once

#include <atomic>
#include <mutex>

#include "common/format/manifest.hpp"
#include "common/format/nodal.hpp"
#include "common/store/store.hpp"

namespace tp {

struct AnalysisOptions {
  std::string plugin_dir;  // Empty: no plug-in is installed.
  uint32_t plugin_seconds = 10;
  uint64_t plugin_memory_bytes = uint64_t{1} << 30;
};

inline bool wants_recount(const FieldSpec& field) { return field.recount || shares_faces(field); }

inline bool wants_analysis(const FieldSpec& field) {
  return field.features_above || field.pictures || !field.plugins.empty() || wants_recount(field);
}

// The field once for each pass over its blocks: one for features and pictures, and one for each plug-in, so
// that a slow plug-in holds up nothing else.
std::vector<FieldSpec> passes_over(const FieldSpec& field);

struct AnalysisShare {
  FieldSpec field;
  Stats stats;                    // Of the whole field.
  std::vector<std::string> keys;  // Store keys, which StoredBlock::file indexes.
  std::vector<StoredBlock> blocks;
  bool is_last_try = false;  // An interruption is then recorded, since the analysis may be causing it.
  // If boxes share faces, `blocks` are in the order of their given starts. These are of later shares, and may
  // meet them.
  std::vector<Box> later_boxes;
  std::string build;  // Of the field's plug-in: no other may be used. Empty if any may.
  // A plug-in's merge needs the plug-in too, so it travels as a share that has these in place of blocks.
  std::optional<std::vector<std::string>> partials;
  MSGPACK_DEFINE(field, stats, keys, blocks, is_last_try, later_boxes, build, partials)
};

struct ShareOutcome {
  // The numbers are part of the wire format. From kAbsent on, `bytes` is the cause.
  enum Kind : uint8_t {
    kDone,         // `bytes` is the partial result, or for a merge FieldAnalysis::json.
    kFailed,       // Likewise, and it records that every analysis has failed.
    kAbsent,       // This helper has no such plug-in that loads, or has another build.
    kUnreadable,   // It cannot get at the plug-in just now.
    kInterrupted,  // It may have the plug-in, but the store or a signal stopped the work.
  };
  uint8_t kind = kDone;
  std::string bytes;
  std::string build;  // The SHA-256 of the plug-in's file, in hexadecimal.
  MSGPACK_DEFINE(kind, bytes, build)
};

// The plug-in of a pass, as one helper finds it.
struct PluginBuild {
  std::string digest;         // The only one that may be used. If it is empty, loading sets it.
  std::optional<Error> lack;  // Why it was not loaded: kNotFound if that will last, or else kUnavailable.
  std::atomic<bool>* is_loaded = nullptr;  // If given, it is set once the file has been read.
};

// What all of a step's shares may save for one plug-in. The merge holds it until the last one is in.
constexpr size_t kMaxSavedBytesPerStep = size_t{32} << 20;
// No share's partial result is larger.
constexpr size_t kMaxPartialBytes = size_t{64} << 20;

// Lets another thread follow a mapping, and stop it.
struct MapProgress {
  std::atomic<bool> is_analysing = false;  // Rather than waiting for a thread or for the store.
  std::atomic<bool> cancelled = false;
  std::shared_ptr<std::mutex>
      core;  // Mappings that share one wait for the store together, and compute in turn.
};

// The share's field is one of passes_over(). Holds a few MB of the share in memory at a time. Fails if the
// store does, or it is interrupted or cancelled. An analysis that fails is recorded so in the partial result.
Result<ShareOutcome> map_share(
    Store& store, const AnalysisShare& share, const AnalysisOptions& options,
    const std::shared_ptr<MapProgress>& progress = std::make_shared<MapProgress>());

struct FieldAnalysis {
  std::string json;                                         // For FieldResult::analysis_json.
  std::vector<std::pair<std::string, Buffer>> attachments;  // Name and contents.
  std::optional<Error> interruption;                        // The JSON has it as a failure.
  std::optional<Stats> recount;

  // Takes in the result of another pass.
  void add(FieldAnalysis pass);
};

// Takes the partial results one at a time, in any order, so that they need not all be in memory.
class AnalysisMerger {
 public:
  AnalysisMerger(const FieldSpec& field, const Stats& stats, const AnalysisOptions& options,
                 const std::shared_ptr<PluginBuild>& plugin = std::make_shared<PluginBuild>());
  ~AnalysisMerger();
  void add(const std::string& partial);
  // For a share that cannot be mapped. Every analysis fails with this cause.
  void give_up(const Error& cause);
  // True once every analysis has failed. The other shares may then be left out.
  [[nodiscard]] bool all_failed() const;
  FieldAnalysis finish();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tp
