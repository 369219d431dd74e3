// A step's labels and attributes, for languages in which JSON is no help.
#include <cstring>

#include "common/format/missing_value.hpp"
#include "common/format/text.hpp"
#include "front/capi/reading.hpp"

namespace {

template <class T>
tp::Result<> give_label(const tp::Step& step, std::optional<T> tp::StepLabel::*part, const char* what,
                        T* value) {
  const std::optional<T>& label = step.manifest().label.*part;
  if (!label) return tp::fail(tp::Code::kNotFound, "step {} has no {}", step.number(), what);
  *value = *label;
  return {};
}

// One allocation: the entries, the numbers, the name and the texts.
std::span<tidepool_attribute> hand_out_entries(const std::string& name, const tp::Attribute& value) {
  const size_t numbers = value.integers.size() + value.reals.size();
  const std::span texts = value.texts.empty() ? std::span(&value.text, 1) : std::span(value.texts);
  size_t size = texts.size() * sizeof(tidepool_attribute) + numbers * sizeof(double) + name.size() + 1;
  for (const std::string& text : texts) size += text.size() + 1;
  const std::span entries(static_cast<tidepool_attribute*>(::operator new(size)), texts.size());
  void* next = entries.data() + entries.size();
  const auto keep = [&next]<class T>(const T* values, size_t count) -> const T* {
    if (count == 0) return nullptr;
    return static_cast<T*>(std::exchange(next, std::copy_n(values, count, static_cast<T*>(next))));
  };
  tidepool_attribute entry{.count = numbers > 0 ? numbers : texts.size()};
  entry.integers = keep(value.integers.data(), value.integers.size());
  entry.reals = keep(value.reals.data(), value.reals.size());
  entry.name = keep(name.c_str(), name.size() + 1);
  for (size_t at = 0; at < texts.size(); ++at) {
    if (numbers == 0) entry.text = keep(texts[at].c_str(), texts[at].size() + 1);
    entries[at] = entry;
  }
  return entries;
}

}  // namespace

tidepool_status tidepool_results_step_time(const tidepool_results_step* step, double* time) {
  return tp::capi::call({step, time},
                        [&] { return give_label(step->step, &tp::StepLabel::time, "time", time); });
}

tidepool_status tidepool_results_step_cycle(const tidepool_results_step* step, int64_t* cycle) {
  return tp::capi::call({step, cycle},
                        [&] { return give_label(step->step, &tp::StepLabel::cycle, "cycle", cycle); });
}

double tidepool_results_twin_of(double mark) { return tp::twin_of(mark); }

tidepool_status tidepool_results_step_attribute(const tidepool_results_step* step, const char* field,
                                                const char* name, tidepool_attribute** entries,
                                                size_t* count) {
  return tp::capi::call({step, name, entries, count}, [&]() -> tp::Result<> {
    const tp::Result<tp::Step> described = step->step.with_attributes();
    if (!described) return tp::fail(described.error());
    const tp::Attributes* attributes = &described->declaration().attributes;
    std::string owner = "the run";
    if (field != nullptr && *field != '\0') {
      const tp::Result<uint32_t> id = described->id_of(field, step->level);
      if (!id) return tp::fail(id.error());
      attributes = &described->outline().spec(*id).attributes;
      owner = fmt::format("field '{}'", field);
    }
    const auto found = attributes->find(name);
    if (found == attributes->end())
      return tp::fail(tp::Code::kNotFound, "{} has no attribute {}", owner, tp::quoted_text(name));
    const std::span<tidepool_attribute> given = hand_out_entries(found->first, found->second);
    *entries = given.data();
    *count = given.size();
    return {};
  });
}
