// Which of a dataset's variables share which axes, and what those are called.
#pragma once

#include "results/reader/survey.hpp"

namespace tp {

// Hands each name out once.
class UniqueNames {
 public:
  std::string take(std::string wanted) {
    while (!taken_.insert(wanted).second) wanted += '_';
    return wanted;
  }

 private:
  std::set<std::string> taken_;
};

// Sets the dataset's axes and tracks, and each variable's axes, tracks, shape and `is_padded`.
void lay_out_axes(std::span<SurveyedField> fields, Dataset& dataset, UniqueNames& names);

}  // namespace tp
