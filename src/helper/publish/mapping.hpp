// One share of an analysis, as the assembler has it mapped: by one helper, and by another if that one fails
// or is late.
#pragma once

#include "common/analysis/analysis.hpp"
#include "helper/node/node.hpp"

namespace tp {

constexpr Duration kMappingPatience = 1s;

// Reports progress at a steady pace: 1 while it waits for a plug-in, and otherwise 0.
struct MapShare {
  static constexpr uint16_t kType = 56;
  using Reply = std::string;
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
    std::string partial;
    Address helper;
    Duration took{0};
  };

  // Begins at once. The run and the share must outlive it.
  Mapping(Node& node, const RunId& run, const AnalysisShare& share, const Address& helper);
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
    Result<std::string> partial;
  };

  void call(const Address& helper);
  [[nodiscard]] Address another_helper();

  Node& node_;
  const RunId& run_;
  const AnalysisShare& share_;
  std::vector<Call> calls_;
  Inbox<Heard> answers_;
  std::shared_ptr<int64_t> plugin_lead_ =
      std::make_shared<int64_t>();  // Recent reports of 1, less those of 0.
};

}  // namespace tp
