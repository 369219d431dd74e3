// Analyses that the operator installed as shared objects (include/tidepool/plugin.h).
#pragma once

#include "common/analysis/stages.hpp"

namespace tp::analysis {

struct PluginJob {
  std::string name;
  FieldSpec field;
  Stats stats;
  AnalysisOptions options;
  std::shared_ptr<PluginBuild> build;
};

// A mapper loads the plug-in at once, and all calls on it come from one thread. A reducer loads it in
// finish().
std::unique_ptr<Mapper> plugin_mapper(const PluginJob& job);
std::unique_ptr<Reducer> plugin_reducer(const PluginJob& job);

}  // namespace tp::analysis
