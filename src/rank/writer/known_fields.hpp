// The latest description of each field and level of a run, which its steps and writers share. A copy for each
// small array costs too much: see journal/cost-of-a-small-array.md.
#pragma once

#include <unordered_map>

#include "common/format/declaration.hpp"

namespace tp {

using FieldRef = std::shared_ptr<const FieldSpec>;

class KnownFields {
 public:
  // The field as normalize_field() leaves it, or the error that a new declaration gets for it. `field` may be
  // moved from.
  Result<FieldRef> normalized(FieldSpec& field, uint32_t level);

 private:
  std::unordered_map<std::string, std::map<uint32_t, FieldRef>> latest_;
};

}  // namespace tp
