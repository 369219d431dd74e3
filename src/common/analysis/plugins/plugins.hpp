// Analyses that the operator installed as shared objects (include/tidepool/plugin.h).
#pragma once

#include "common/analysis/stages.hpp"

namespace tp::analysis {

// What all of a step's shares may save for one plug-in. The merge holds it until the last one is in.
constexpr size_t kMaxSavedBytesPerStep = size_t{32} << 20;

struct PluginJob {
  std::string name;
  FieldSpec field;
  Stats stats;
  AnalysisOptions options;
};

// All calls on a mapper come from one thread.
std::unique_ptr<Mapper> plugin_mapper(const PluginJob& job);
std::unique_ptr<Reducer> plugin_reducer(const PluginJob& job);

}  // namespace tp::analysis
