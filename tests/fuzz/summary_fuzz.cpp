// The input is the index of a file of summaries, and then a summary of each kind of run.
#include "fuzz/enveloped.hpp"
#include "results/reader/quantiles.hpp"
#include "results/reader/summaries.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  std::ignore = decode_summary_index(enveloped(FileKind::kSummaryIndex, data, size).span());
  for (const Declaration& run :
       {Declaration{.fields = {{.name = "u", .shape = {2, 3, 4}}}}, Declaration{.writers = 1}}) {
    const Result<Manifest> bare = decode_summary(run, enveloped(FileKind::kSummary, data, size).span());
    if (!bare) continue;
    const auto own = std::make_shared<const Manifest>(*bare);
    const StepFields fields(std::make_shared<const RunInfo>(RunInfo{run}), own, nullptr);
    for (const FieldResult& field : fields.manifest().fields) std::ignore = quantile(field.stats, 0.5);
  }
  return 0;
}
