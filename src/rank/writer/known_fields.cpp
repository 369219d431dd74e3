#include "rank/writer/known_fields.hpp"

#include "common/format/missing_value.hpp"
#include "common/format/part.hpp"

namespace tp {

Result<FieldRef> KnownFields::normalized(FieldSpec& field, uint32_t level) {
  if (latest_.size() > kMaxFieldsInAStep) latest_.clear();  // Fields come and go.
  FieldRef& latest = latest_[field.name][level];
  if (latest && *latest == field) return latest;
  return normalize_field(field).and_then([&] { return check_missing_value(field); }).map([&] {
    if (!latest || *latest != field) latest = std::make_shared<const FieldSpec>(std::move(field));
    return latest;
  });
}

}  // namespace tp
