// Turns a program's Puts into one writer's whole steps.
#include <functional>
#include <set>
#include <utility>

#include "engine.hpp"
#include "output.hpp"
#include "stored_form.hpp"

namespace tp::adios {
namespace {

using adios2::ShapeID;

// An array as its variable described it at the time of the Put, in C order.
struct Block {
  tidepool::Field field;
  ShapeID kind;
  Dims start;
  Dims count;
  Window memory;
  bool may_grow = false;  // A later Put of the step may give its array another shape.
};

tidepool::Axes axes_from(const Dims& d) {
  switch (d.size()) {
    case 1:
      return {d[0]};
    case 2:
      return {d[0], d[1]};
    case 3:
      return {d[0], d[1], d[2]};
    case 4:
      return {d[0], d[1], d[2], d[3]};
    default:
      return {d[0], d[1], d[2], d[3], d[4]};
  }
}

template <class T>
std::vector<T> packed(const Block& block, const T* values) {
  if (block.memory.shape == block.count) return std::vector<T>(values, values + cells_in(block.count));
  std::vector<T> cells(cells_in(block.count));
  copy_box(values, block.memory, cells.data(), Window::whole(block.count), block.count, sizeof(T));
  return cells;
}

// Those that differ from `sent`, which is brought up to date.
tidepool::Attributes changes(const Attributes& now, Attributes& sent) {
  tidepool::Attributes changed;
  for (const auto& [name, value] : now) {
    const auto [known, is_new] = sent.try_emplace(name, value);
    if (!is_new && std::exchange(known->second, value) == value) continue;
    changed.emplace(name, !value.integers.empty() ? tidepool::Attribute(value.integers)
                          : !value.reals.empty()  ? tidepool::Attribute(value.reals)
                          : !value.texts.empty()  ? tidepool::Attribute(value.texts)
                                                  : tidepool::Attribute(value.text));
  }
  return changed;
}

class Writer final : public Engine {
 public:
  using Engine::Engine;

  adios2::StepStatus BeginStep(adios2::StepMode /*mode*/, float /*timeout*/) override {
    if (step_) refuse("BeginStep was called in step {}, which has not ended", current_step());
    step();
    return adios2::StepStatus::OK;
  }

  void PerformPuts() override {
    deferred_rows_.clear();
    for (const auto& put : std::exchange(deferred_, {})) put();
  }

  void EndStep() override {
    if (!step_) refuse("EndStep was called without BeginStep");
    set_in_step(handle(), false);
    try {
      PerformPuts();
      for (const auto& put : std::exchange(held_, {})) put();
      for (const auto& [name, put] : std::exchange(values_, {})) put();
      put_attributes();
      step_->submit();
    } catch (...) {
      sent_ = {};  // The next step gives them all again.
      held_.clear();
      values_.clear();
      std::exchange(step_, std::nullopt)->abandon();
      throw;
    }
    step_.reset();
  }

  size_t Steps() const override { return current_step(); }

  // As in BP5, a file has at least one step, so a rank with nothing to put does not hold up the others.
  void DoClose(int /*transport*/) override {
    if (is_closed_) return;
    if (!has_steps_) step();
    if (step_) EndStep();
    is_closed_ = true;
    std::exchange(output_, nullptr)->close();
  }

#define TIDEPOOL_PUTS(T)                                                                                   \
  void DoPutSync(adios2::Variable<T> variable, const T* values) override { put(variable, values, false); } \
  void DoPutDeferred(adios2::Variable<T> variable, const T* values) override { put(variable, values, true); }
  ADIOS2_FOREACH_STDTYPE_1ARG(TIDEPOOL_PUTS)
#undef TIDEPOOL_PUTS

#define TIDEPOOL_SPAN(T)                                                                          \
  void DoPut(adios2::Variable<T> variable, adios2::Variable<T>::Span&, bool, const T&) override { \
    refuse("variable {}: ADIOS2 lets no plug-in give out a span, so Put an array",                \
           quoted_text(variable.Name()));                                                         \
  }
  ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(TIDEPOOL_SPAN)
#undef TIDEPOOL_SPAN

 private:
  size_t current_step() const override { return is_closed_ ? 0 : output().next_step() - (step_ ? 1 : 0); }

  Output& output() const {
    if (output_) return *output_;
    if (!counted_) {  // Only once, so that a rank which tries again stays with the others.
      Opening opened = opening();
      opened.members = members_of(handle());
      opened.count = Output::count(settings_, opened);
      counted_ = opened;
    }
    output_ = std::make_unique<Output>(settings_, *counted_, m_OpenMode == adios2::Mode::Append);
    return *output_;
  }

  // A Put outside any step begins one.
  const tidepool::StepWriter& step() {
    if (step_) return *step_;
    if (is_closed_) refuse("the engine has been closed");
    if (has_derived_variables(m_IO)) refuse("derived variables cannot be stored");
    if (!has_steps_) {
      forward_data_writes(handle());
      rank_ = opening().rank;
    }
    step_.emplace(output().begin_step());
    has_steps_ = true;
    shapes_.clear();
    set_in_step(handle(), true);
    return *step_;
  }

  template <class T>
  std::string name_for(adios2::Variable<T> variable) {
    const ShapeID kind = variable.ShapeID();
    std::string stored =
        stored_variable_name(variable.Name(), kind != ShapeID::GlobalArray && kind != ShapeID::GlobalValue);
    if (stored != variable.Name() || sizeof(T) == 1)  // It may have been a char in an earlier step.
      variable_notes_[note_key("variable", stored)] = Note{variable.Name(), variable.Type()}.stored();
    return stored;
  }

  void put(adios2::Variable<long double> variable, const long double* /*values*/, bool /*may_wait*/) {
    refuse("variable {}: long double cannot be stored", quoted_text(variable.Name()));
  }

  void put(adios2::Variable<std::string> variable, const std::string* text, bool /*may_wait*/) {
    if (variable.ShapeID() != ShapeID::GlobalValue)
      refuse("variable {}: a string must be a global value", quoted_text(variable.Name()));
    put_value(name_for(variable), text->substr(0, text->find('\0')));  // As BP5 does.
  }

  // The step's last one counts.
  template <class T>
  void put_value(const std::string& name, const T& value) {
    step();
    values_[name] = [this, name, value] { step_->put(name, value); };
  }

  template <tidepool::Value T>
  void put(adios2::Variable<T> variable, const T* values, bool may_wait) {
    if (variable.ShapeID() == ShapeID::GlobalValue) return put_value(name_for(variable), *values);
    step();
    Block block = block_of(variable);
    if (block.may_grow) shapes_.insert_or_assign(block.field.name, block.field.shape);
    // Arrays are read when BP5 reads them, since programs have come to rely on that.
    const size_t cells = cells_in(block.memory.shape);
    if (may_wait && cells * sizeof(T) >= adios2::DefaultMinDeferredSize &&
        block.memory.shape == block.count && variable.Operations().empty()) {
      if (block.kind != ShapeID::GlobalArray) deferred_rows_.insert(block.field.name);
      deferred_.emplace_back([this, block, values] { send(block, values); });
    } else if (deferred_rows_.contains(block.field.name)) {  // Such blocks are known by their order.
      deferred_.emplace_back(
          [this, block, copy = std::vector(values, values + cells)] { send(block, copy.data()); });
    } else {
      send(block, values);
    }
  }

  template <class T>
  Block block_of(adios2::Variable<T> variable) {
    const std::string name = variable.Name();
    Block block{{.name = name_for(variable), .codec = settings_.codec},
                variable.ShapeID(),
                reordered(variable.Start()),
                reordered(variable.Count())};
    if (block.count.empty() || block.count.size() > TIDEPOOL_MAX_AXES)
      refuse("variable {} has {} axes, and must have 1 to {}", quoted_text(name), block.count.size(),
             TIDEPOOL_MAX_AXES);
    block.memory = memory_of(adios2::core::InferSelection(core_of(variable)), block.count, name);
    const Dims shape = reordered(variable.Shape());
    if (block.kind == ShapeID::GlobalArray) {
      block.field.shape = axes_from(shape);
      block.may_grow = !has_constant_shape(core_of(variable));
      block.field.holes = !std::integral<T>;  // Integers have no value that could mark a hole.
    } else if (block.kind == ShapeID::JoinedArray &&
               !std::equal(shape.begin() + 1, shape.end(), block.count.begin() + 1, block.count.end())) {
      refuse("variable {} must be joined along its slowest axis, and be whole along the others",
             quoted_text(name));
    }
    if (!std::integral<T> && !settings_.set_bound(name, block.field)) {
      for (const adios2::Operator& operation : variable.Operations()) {
        if (operation.Type() == "zfp" && operation.Parameters().contains("accuracy"))
          block.field.abs_error = std::stod(operation.Parameters().at("accuracy"));
      }
    }
    return block;
  }

  template <class T>
  void send(const Block& block, const T* values) {
    if (block.kind != ShapeID::GlobalArray) return send_rows(block, values);
    if (cells_in(block.count) == 0) return;
    if (!block.may_grow) return send_box(block, values);
    held_.emplace_back([this, last = block, copy = packed(block, values)]() mutable {
      last.field.shape = shapes_.at(last.field.name);
      last.memory = Window::whole(last.count);
      send_box(last, std::exchange(copy, {}).data());
    });
  }

  template <class T>
  void send_box(const Block& block, const T* values) {
    tidepool::Axes strides = axes_from(block.count);
    for (int axis = 0; axis < strides.size(); ++axis) strides[axis] = block.memory.stride(axis);
    step_->put(block.field, axes_from(block.start),
               tidepool::Array(values + block.memory.offset(), axes_from(block.count), strides));
  }

  template <class T>
  void send_rows(const Block& block, const T* values) {
    std::vector<T> copy;
    if (block.memory.shape != block.count) {
      copy = packed(block, values);
      values = copy.data();
    }
    tidepool::Field column = block.field;
    column.name = block.kind == ShapeID::LocalArray ? kLocalColumn : kJoinedColumn;
    step_->append(block.field.name, {{column, tidepool::Array(values, cells_in(block.count))}});
    list_block(block);
  }

  void list_block(const Block& block) {
    std::vector<tidepool::Column> row{{{.name = kWriterColumn}, tidepool::Array(&rank_, 1)}};
    for (size_t axis = 0; axis < block.count.size(); ++axis)
      row.emplace_back(tidepool::Field{.name = count_column(axis)}, tidepool::Array(&block.count[axis], 1));
    step_->append(blocks_table(block.field.name), row);
  }

  void put_attributes() {
    StoredAttributes now = stored_attributes(m_IO);
    now.notes.merge(variable_notes_);
    // Each rank of openPMD takes it from its own clock.
    if (rank_ != 0 && now.of_run.contains("/openPMD")) now.of_run.erase("/date");
    if (rank_ == 0) now.notes[kFileNote] = {.text = output().file()};
    step_->set_attributes(changes(now.of_run, sent_.of_run));
    const tidepool::Field notes{.name = kNotesField, .attributes = changes(now.notes, sent_.notes)};
    if (rank_ == 0 || !notes.attributes.empty()) step_->put(notes, kFormatVersion);
  }

  mutable std::optional<Opening> counted_;
  mutable std::unique_ptr<Output> output_;
  std::optional<tidepool::StepWriter> step_;
  size_t rank_ = 0;
  bool has_steps_ = false;
  bool is_closed_ = false;
  std::vector<std::function<void()>> deferred_;
  std::set<std::string> deferred_rows_;
  // Until the step ends, when the last shape or value of each is known.
  std::vector<std::function<void()>> held_;
  std::map<std::string, tidepool::Axes> shapes_;
  std::map<std::string, std::function<void()>> values_;
  Attributes variable_notes_;
  StoredAttributes sent_;
};

}  // namespace

std::unique_ptr<Engine> make_writer(adios2::IO io, adios2::Mode mode) {
  return std::make_unique<Writer>(io, mode);
}

}  // namespace tp::adios
