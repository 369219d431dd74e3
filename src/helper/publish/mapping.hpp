// One share of an analysis, as the assembler has it mapped: by one helper, and by another if that one fails
// or is late, or lacks the plug-in.
#pragma once

#include "helper/node/node.hpp"
#include "helper/publish/plugin_census.hpp"

namespace tp {

constexpr Duration kMappingPatience = 1s;

// Reports progress at a steady pace: 1 while it waits for a plug-in, and otherwise 0.
struct MapShare {
  static constexpr uint16_t kType = 56;
  using Reply = ShareOutcome;
  uint64_t number = 0;  // Random.
  RunId run;
  AnalysisShare share;
  MSGPACK_DEFINE(number, run, share)
};

struct CancelShare {
  static constexpr uint16_t kType = 57;
  uint64_t number = 0;
  MSGPACK_DEFINE(number)
};

class Mapping {
 public:
  struct Mapped {
    ShareOutcome outcome;
    Address helper;
    Duration took{0};
  };

  // Begins at once. The run, the share and the census, which is for a plug-in, must outlive it.
  Mapping(Node& node, const RunId& run, const AnalysisShare& share, const Address& helper,
          PluginCensus* census = nullptr);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  // Stops the helpers that are still at it.
  ~Mapping();

  // A second helper joins the race if the first has not answered within `late_after`. But a plug-in would
  // be as slow anywhere, and has its own time limit.
  Task<Result<Mapped>> result(Duration late_after);

 private:
  struct Call {
    Address to;
    LinkId link = 0;
    uint64_t number = 0;
    Instant began;
    bool is_over = false;
  };
  struct Heard {
    size_t call = 0;
    Instant when;
    Result<ShareOutcome> outcome;
  };

  void call(const Address& helper);
  [[nodiscard]] std::optional<Address> another_helper();

  Node& node_;
  const RunId& run_;
  const AnalysisShare& share_;
  PluginCensus* census_;
  std::vector<Call> calls_;
  size_t refusals_ = 0;  // Calls to helpers that turned out to lack the plug-in.
  Inbox<Heard> answers_;
  std::shared_ptr<int64_t> plugin_lead_ =
      std::make_shared<int64_t>();  // Recent reports of 1, less those of 0.
};

}  // namespace tp
