#include "results/reader/value_text.hpp"

#include "common/format/text.hpp"

namespace tp {

Result<std::string> value_text(const Step& step, const FieldResult& field) {
  const FieldSpec& spec = step.spec(field);
  const bool is_text = step.outline().entry(field.field).kind == ArrayKind::kText;
  if (!step.has_values() && !spec.is_static) {
    return is_text || field.stats.count != 1 ? "dropped with the step"
                                             : fmt::format("{} ({})", field.stats.min, type_text(spec.dtype));
  }
  if (is_text) return step.text(spec.name).map([](const std::string& text) { return quoted_text(text); });
  return with_scalar(spec.dtype, [&]<class T>(T /*zero*/) {
    std::vector<T> values(components_of(spec.dtype));
    return step.read(field, spec.domain(), std::as_writable_bytes(std::span(values))).map([&] {
      return fmt::format("{} ({})", fmt::join(values, ", "), type_text(spec.dtype));
    });
  });
}

}  // namespace tp
