// What salvage writes of a whole step: each box of each part, and its scalars and texts.
#pragma once

#include <set>

#include "results/export/salvage.hpp"
#include "results/reader/describe.hpp"
#include "results/reader/unpublished.hpp"

namespace tp {

// What has been written of a step, for index.json and for the report.
struct WrittenStep {
  Json entry{{"blocks", Json::array()}, {"lost", Json::array()}};
  SalvagedStep summary;
};

// Goes by the steps' numbers. Once a writer has skipped one, its steps lie at other indexes than its peers'.
class WholeStepSalvage {
 public:
  WholeStepSalvage(Run run, std::filesystem::path folder)
      : run_(std::move(run)), folder_(std::move(folder)) {}

  // Writes the parts that lie at one index. `endings` are those that the ledger has there.
  Result<> add(UnpublishedStep found, std::span<const SavedBlock> endings);
  // Gives each step, in order of number and without its parts.
  void finish(const std::function<void(UnpublishedStep, WrittenStep)>& list);

 private:
  struct Numbered {
    WrittenStep written;
    std::set<Slot> ended;
    std::set<Slot> unconfirmed;
    std::vector<PackedRecord> labels;  // Of its endings, which have nothing else here.
    std::vector<std::string> damaged_packs;
  };

  Result<> write(const UnpublishedStep& step, WrittenStep& written) const;

  Run run_;
  std::filesystem::path folder_;
  std::map<int64_t, Numbered> steps_;
};

// What starts a .npy file.
std::string npy_header(Dtype dtype, const std::vector<uint64_t>& shape);

}  // namespace tp
