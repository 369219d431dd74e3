// Shows a program each published step in turn, as ADIOS2 variables and attributes.
#include <nlohmann/json.hpp>

#include "engine.hpp"
#include "input.hpp"
#include "stored_variable.hpp"

namespace tp::adios {
namespace {

using adios2::core::Selection;

Attribute attribute_in(const nlohmann::json& described) {
  if (described.is_string()) return {.text = described};
  const nlohmann::json list = described.is_array() ? described : nlohmann::json::array({described});
  if (list.at(0).is_string()) return {.texts = list};
  return list[0].is_number_integer() ? Attribute{.integers = list} : Attribute{.reals = list};
}

// Those of a field are named "FIELD/NAME", as in ADIOS2.
StoredAttributes attributes_in(const tidepool::Step& step) {
  StoredAttributes found;
  const nlohmann::json all = nlohmann::json::parse(step.attributes_json());
  for (const auto& [field, attributes] : all.items()) {
    for (const auto& [name, value] : attributes.items()) {
      (field == kNotesField ? found.notes[name]
                            : found.of_run[field.empty() ? name : fmt::format("{}/{}", field, name)]) =
          attribute_in(value);
    }
  }
  found.of_run.erase(kModeAttribute);
  return found;
}

// Deleted steps count for the engine's writer, and so they do here. Other programs' numbers may skip.
size_t steps_through(const tidepool::Step& step, size_t counted) {
  return std::ranges::binary_search(step.fields(), std::string(kNotesField)) ? step.number() + 1 : counted;
}

// The variables of one step. They must be removed from the IO before this ends, unless the IO ends with it.
class Catalog final : public VariableSource {
 public:
  Catalog(adios2::IO io, bool is_column_major, std::map<std::string, StoredVariable> variables)
      : io_(io), is_column_major_(is_column_major), variables_(std::move(variables)) {}

  void define() {
    for (auto& entry : variables_) {
      StoredVariable& stored = entry.second;
      const Dims shape = in_order(stored.shape(), is_column_major_);
      const Dims count = stored.is_local() ? in_order(stored.blocks()[0].count, is_column_major_) : shape;
      io_.RemoveVariable(entry.first);
      with_type(stored.type(), [&]<class T>(const T&) {
        adopt(core_of(io_.DefineVariable<T>(entry.first, shape, Dims(shape.size()), count)), count);
      });
    }
  }

  void remove() {
    for (const auto& [name, stored] : variables_) io_.RemoveVariable(name);
  }

  StoredVariable& at(const std::string& name) {
    const auto found = variables_.find(name);
    if (found == variables_.end()) refuse("this step has no variable {}", quoted_text(name));
    return found->second;
  }

  // ADIOS2 deletes the result, which points into this object.
  adios2::MinVarInfo* describe(const std::string& name, size_t step) {
    StoredVariable& stored = at(name);
    const auto kept = [&](const Dims& axes) {
      return axes_.insert(in_order(axes, is_column_major_)).first->data();
    };
    const size_t axes = stored.is_local() ? stored.blocks()[0].count.size() : stored.shape().size();
    auto info =
        std::make_unique<adios2::MinVarInfo>(axes, stored.shape().empty() ? nullptr : kept(stored.shape()));
    info->Step = step;
    info->WasLocalValue = false;
    info->IsValue = stored.is_value();
    for (const StoredVariable::Box& box : stored.blocks()) {
      info->BlocksInfo.push_back({.WriterID = static_cast<int>(box.writer),
                                  .BlockID = info->BlocksInfo.size(),
                                  .Start = stored.shape().empty() ? nullptr : kept(box.start),
                                  .Count = stored.is_value() ? nullptr : kept(box.count),
                                  .MinMax = stored.extremes(),
                                  .BufferP = stored.is_value() ? stored.value() : nullptr});
    }
    return info.release();
  }

 private:
  adios2::MinVarInfo* blocks(const adios2::core::VariableBase& variable, size_t step) override {
    return describe(name_of(variable), step);
  }

  bool extremes(const adios2::core::VariableBase& variable, size_t /*step*/,
                adios2::MinMaxStruct& found) override {
    found = at(name_of(variable)).extremes();
    return true;
  }

  adios2::IO io_;
  bool is_column_major_;
  std::map<std::string, StoredVariable> variables_;
  std::set<Dims> axes_;
};

class Reader final : public Engine {
 public:
  using Engine::Engine;

  adios2::StepStatus BeginStep(adios2::StepMode /*mode*/, float timeout_s) override {
    if (is_in_step_) refuse("BeginStep was called in step {}, which has not ended", current_step());
    std::optional<tidepool::Step> step;
    const adios2::StepStatus status = input().next(timeout_s, step);
    if (!step) return status;
    steps_ = steps_through(*step, steps_ + 1);
    remove_variables();
    StoredAttributes attributes = attributes_in(*step);
    // As in BP5, they outlast an append. Within a run, only a dispute takes one away.
    const bool is_same_run = std::exchange(defining_run_, input().run_of_step()) == input().run_of_step();
    for (const auto& [name, value] : defined_.of_run) {
      if (is_same_run && !attributes.of_run.contains(name))
        m_IO.RemoveAttribute(noted(defined_.notes, "attribute", {name}).name);
    }
    for (const auto& [name, value] : attributes.of_run) {
      const auto known = defined_.of_run.find(name);
      if (known == defined_.of_run.end() || known->second != value ||
          noted(defined_.notes, "attribute", {name}) != noted(attributes.notes, "attribute", {name}))
        define_attribute(m_IO, name, value, attributes.notes);
    }
    catalog_ =
        std::make_unique<Catalog>(m_IO, is_column_major_, StoredVariable::all_in(*step, attributes.notes));
    catalog_->define();
    defined_ = std::move(attributes);
    set_in_step(handle(), is_in_step_ = true);
    return status;
  }

  void EndStep() override {
    if (!is_in_step_) refuse("EndStep was called without BeginStep");
    set_in_step(handle(), is_in_step_ = false);
  }

  size_t Steps() const override {
    std::optional<tidepool::Step> last;
    const size_t count = steps_ + input().count_ahead(last);
    return last ? steps_through(*last, count) : count;
  }

  adios2::MinVarInfo* MinBlocksInfo(const std::string& name, size_t step) const override {
    return catalog_ ? catalog_->describe(name, step) : nullptr;
  }

  void DoClose(int /*transport*/) override { remove_variables(); }

// A deferred Get may be done at once.
#define TIDEPOOL_GETS(T)                                                                                \
  void DoGetSync(adios2::Variable<T> variable, T* values) override {                                    \
    get(variable.Name(), values, adios2::core::InferSelection(core_of(variable)));                      \
  }                                                                                                     \
  void DoGetDeferred(adios2::Variable<T> variable, T* values) override { DoGetSync(variable, values); } \
  void DoGetSync(adios2::Variable<T> variable, T* values, const Selection& selection) override {        \
    get(variable.Name(), values, selection);                                                            \
  }                                                                                                     \
  void DoGetDeferred(adios2::Variable<T> variable, T* values, const Selection& selection) override {    \
    get(variable.Name(), values, selection);                                                            \
  }
  ADIOS2_FOREACH_STDTYPE_1ARG(TIDEPOOL_GETS)
#undef TIDEPOOL_GETS

 private:
  size_t current_step() const override { return steps_ - std::min<size_t>(steps_, 1); }

  Input& input() const { return input_ ? *input_ : input_.emplace(settings_, opening().path); }

  void remove_variables() {
    if (catalog_) catalog_->remove();
    catalog_.reset();
    is_in_step_ = false;
  }

  StoredVariable& variable_to_get(const std::string& name, const Selection& selection) {
    if (!is_in_step_) refuse("variable {}: Get must come between BeginStep and EndStep", quoted_text(name));
    if (selection.GetStepStart() != 0 || selection.GetStepCount() != 1)
      refuse("variable {}: steps are read in turn, and cannot be selected", quoted_text(name));
    return catalog_->at(name);
  }

  void get(const std::string& name, std::string* text, const Selection& selection) {
    *text = *static_cast<const char**>(variable_to_get(name, selection).value());
  }

  template <class T>
  void get(const std::string& name, T* values, const Selection& selection) {
    StoredVariable& stored = variable_to_get(name, selection);
    if (!stored.is_value()) return get_array(name, stored, values, selection);
    std::memcpy(values, stored.value(), sizeof(T));
  }

  void get_array(const std::string& name, StoredVariable& stored, void* values,
                 const Selection& selection) const {
    const StoredVariable::Box frame = stored.frame(selection);
    const bool has_box = selection.GetSelectionType() == adios2::SelectionType::BoundingBox;
    const Dims count = has_box ? reordered(selection.GetCount()) : frame.count;
    stored.read(frame, has_box ? reordered(selection.GetStart()) : Dims(count.size()), count, values,
                memory_of(selection, count, name));
  }

  mutable std::optional<Input> input_;
  std::unique_ptr<Catalog> catalog_;
  StoredAttributes defined_;
  std::string defining_run_;
  size_t steps_ = 0;
  bool is_in_step_ = false;
};

}  // namespace

std::unique_ptr<Engine> make_reader(adios2::IO io) {
  return std::make_unique<Reader>(io, adios2::Mode::Read);
}

}  // namespace tp::adios
