// Spreads the whole-step analyses over the pool, and does this helper's share of other assemblers'.
#pragma once

#include "analysis/analysis.hpp"
#include "async/turns.hpp"
#include "node/node.hpp"

namespace tp {

// Reports progress while it waits for a thread or runs.
struct MapShare {
  static constexpr uint16_t kType = 56;
  using Reply = std::string;
  AnalysisShare share;
  MSGPACK_DEFINE(share)
};

class Analyst {
 public:
  Analyst(Node& node, AnalysisOptions options);

  // Runs the analyses that the fields declare, stores their attachments and adds both to the manifest.
  Task<Result<>> analyse(const Declaration& declaration, Manifest& manifest);

 private:
  Task<Result<FieldAnalysis>> analyse_field(const Declaration& declaration, const Manifest& manifest,
                                            const FieldResult& field);
  Task<Result<FieldAnalysis>> run_pass(const Declaration& declaration, const Manifest& manifest,
                                       const FieldResult& field, const FieldSpec& pass);
  Task<> map_in_turn(const std::vector<AnalysisShare>& shares, size_t& next, Address helper,
                     std::shared_ptr<AnalysisMerger> merger, Inbox<Result<>> done);
  Task<Result<std::string>> map_somewhere(const AnalysisShare& share, Address& helper);
  Task<> answer(AnalysisShare share, Caller caller);

  Node& node_;
  AnalysisOptions options_;
  Turns merges_;
  Turns plugin_merges_;
  uint64_t last_file_ = 0;
  Scope scope_;
};

}  // namespace tp
