#include "common/expression/evaluator.hpp"

#include <map>
#include <set>

namespace tp::expression {
namespace {

constexpr size_t kRunCells = 256;
constexpr uint32_t kNoOperand = UINT32_MAX;

struct alignas(64) Register {
  std::array<double, kRunCells> numbers{};
};

ptrdiff_t offset_of(const Point& cell, const Point& strides) {
  uint64_t offset = 0;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) offset += cell[axis] * strides[axis];
  return static_cast<ptrdiff_t>(offset);
}

}  // namespace

Point Frame::lengths() const {
  Point all = box.lengths();
  for (size_t axis = 0; axis < 3; ++axis) all[kStackAxes + axis] += 2 * halo[axis];
  return all;
}

Point strides_of(const Point& lengths) {
  Point strides = kOnes;
  for (size_t axis = kMaxAxes - 1; axis-- > 0;) strides[axis] = strides[axis + 1] * lengths[axis + 1];
  return strides;
}

Evaluator::Evaluator(Formula formula, std::vector<Grid> grids, const std::vector<bool>& is_full)
    : formula_(std::move(formula)), grids_(std::move(grids)) {
  std::set<uint32_t> results{static_cast<uint32_t>(formula_.terms.size() - 1)};
  for (const Term& term : formula_.terms) {
    uint32_t first = term.op == Op::kOperand && is_full[term.operand] ? term.operand : kNoOperand;
    for (const uint32_t argument : term.arguments) {
      if (first == kNoOperand) first = first_operands_[argument];
    }
    first_operands_.push_back(first);
    if (term.op != Op::kDerivative) continue;
    const Term& argument = formula_.terms[term.arguments[0]];
    if (argument.op != Op::kOperand || !is_full[argument.operand]) results.insert(term.arguments[0]);
  }
  std::ranges::replace(first_operands_, kNoOperand, std::ranges::find(is_full, true) - is_full.begin());
  const std::vector<Extent> margins = formula_.margins();
  for (const uint32_t result : results) stages_.push_back(stage_for(result, margins[result]));
}

// A register is free again after its last use. That of a number is filled once, and kept.
Evaluator::Stage Evaluator::stage_for(uint32_t result, const Extent& margin) const {
  std::map<uint32_t, uint32_t> last_uses{{result, result}};
  for (uint32_t id = result + 1; id-- > 0;) {
    if (!last_uses.contains(id) || formula_.terms[id].op == Op::kDerivative) continue;
    for (const uint32_t argument : formula_.terms[id].arguments) last_uses.try_emplace(argument, id);
  }
  Stage stage{margin};
  std::map<uint32_t, size_t> places;
  std::set<size_t> free;
  for (const auto& [id, last_use] : last_uses) {
    const Term& term = formula_.terms[id];
    Instruction& instruction = stage.instructions.emplace_back(Instruction{id});
    for (size_t at = 0; term.op != Op::kDerivative && at < term.arguments.size(); ++at) {
      const uint32_t argument = term.arguments[at];
      instruction.arguments[at] = places[argument];
      if (last_uses[argument] == id && formula_.terms[argument].op != Op::kNumber)
        free.insert(places[argument]);
    }
    const bool needs_new = free.empty() || term.op == Op::kNumber;
    instruction.out = places[id] = needs_new ? stage.registers++ : free.extract(free.begin()).value();
  }
  return stage;
}

// Cells are counted from the frame's corner.
class Evaluator::Pass {
 public:
  Pass(const Evaluator& plan, const Frame& frame, std::span<const OperandCells> operands)
      : plan_(plan),
        frame_(frame),
        strides_(strides_of(frame.lengths())),
        operands_(operands),
        kept_(plan.formula_.terms.size()),
        stencils_(kept_.size()) {
    for (size_t axis = 0; axis < 3; ++axis)
      corner_[axis] = static_cast<int64_t>(frame.box.start[axis] - frame.halo[axis]);
    for (size_t id = 0; id < kept_.size(); ++id) {
      const Term& term = plan.formula_.terms[id];
      if (term.op != Op::kDerivative) continue;
      stencils_[id].emplace(plan.grids_[plan.first_operands_[id]][term.axis], corner_[term.axis],
                            frame.lengths()[kStackAxes + term.axis]);
    }
  }

  void keep(const Stage& stage) {
    std::vector<double> cells(Box::of({}, frame_.lengths()).cells() + kOverrun);
    compute(stage, [&](const Point& cell, const double* numbers, size_t count) {
      std::copy_n(numbers, count, &cells[offset_of(cell, strides_)]);
    });
    kept_[stage.instructions.back().term] = std::move(cells);
  }

  // `take` gets each run in turn.
  void compute(const Stage& stage, const auto& take) {
    registers_.resize(stage.registers);
    for (const Instruction& instruction : stage.instructions) {
      const Term& term = plan_.formula_.terms[instruction.term];
      if (term.op == Op::kNumber) registers_[instruction.out].numbers.fill(term.number);
    }
    Box region = Box::of({}, frame_.box.lengths());
    for (size_t axis = 0; axis < 3; ++axis) {
      const uint64_t margin = std::min(stage.margin[axis], frame_.halo[axis]);
      region.start[axis] = frame_.halo[axis] - margin;
      region.extent[axis] += 2 * margin;
    }
    for_each_row(region, [&](Point cell) {
      for (; cell.back() < region.end(2); cell.back() += kRunCells) {
        const size_t count = std::min<size_t>(kRunCells, region.end(2) - cell.back());
        const ptrdiff_t offset = offset_of(cell, strides_);
        for (size_t at = 0; at < std::max(stage.instructions.size(), operands_.size()); ++at) {
          if (at < operands_.size()) look_ahead(operands_[at], cell, count);
          if (at < stage.instructions.size()) execute(stage.instructions[at], cell, offset, count);
        }
        take(cell, run_in(stage.instructions.back().out), count);
      }
    });
  }

 private:
  double* run_in(size_t place) { return registers_[place].numbers.data(); }

  // Of the planes that a row needs, only the last is new.
  void look_ahead(const OperandCells& operand, const Point& cell, size_t count) const {
    const size_t bytes = operand.numbers.are_single ? sizeof(float) : sizeof(double);
    const uint64_t ahead = frame_.halo[0] * operand.strides[2] + (frame_.halo[1] + 2) * operand.strides[3];
    prefetch(operand.numbers.from(offset_of(cell, operand.strides)).first, ahead * bytes,
             count * bytes * operand.strides[4]);
  }

  void execute(const Instruction& instruction, const Point& cell, ptrdiff_t offset, size_t count) {
    const Term& term = plan_.formula_.terms[instruction.term];
    double* out = run_in(instruction.out);
    const std::array<const double*, 3> arguments{
        run_in(instruction.arguments[0]), run_in(instruction.arguments[1]), run_in(instruction.arguments[2])};
    if (term.op > Op::kFunction) {
      operate(term.op, arguments, out, count);
    } else if (term.op == Op::kFunction) {
      std::transform(arguments[0], arguments[0] + count, arguments[1], out, term.function);
    } else if (term.op == Op::kOperand) {
      const OperandCells& operand = operands_[term.operand];
      const bool varies = operand.strides.back() > 0;
      widen(operand.numbers.from(offset_of(cell, operand.strides)), out, varies ? count : 1);
      if (!varies) std::fill_n(out + 1, count - 1, *out);
    } else if (term.op == Op::kDerivative) {
      const uint32_t of = term.arguments[0];
      const Numbers numbers =
          kept_[of].empty() ? operands_[plan_.formula_.terms[of].operand].numbers : Numbers{kept_[of].data()};
      const int64_t position = corner_[term.axis] + static_cast<int64_t>(cell[kStackAxes + term.axis]);
      const Stencil& stencil = *stencils_[instruction.term];
      if (term.axis == 2) return stencil.along(numbers.from(offset), position, out, count);
      stencil.across(numbers.from(offset), static_cast<ptrdiff_t>(strides_[kStackAxes + term.axis]), position,
                     out, count);
    }
  }

  const Evaluator& plan_;
  const Frame& frame_;
  Point strides_;
  std::array<int64_t, 3> corner_{};  // In the field.
  std::span<const OperandCells> operands_;
  std::vector<std::vector<double>> kept_;  // By term.
  std::vector<std::optional<Stencil>> stencils_;
  std::vector<Register> registers_;
};

void Evaluator::run(const Frame& frame, std::span<const OperandCells> operands, double* out) const {
  Pass pass(*this, frame, operands);
  for (const Stage& stage : std::span(stages_).first(stages_.size() - 1)) pass.keep(stage);
  pass.compute(stages_.back(), [&](const Point& /*cell*/, const double* numbers, size_t count) {
    prefetch(out, 2 * kRunCells * sizeof(double), count * sizeof(double));
    out = std::copy_n(numbers, count, out);
  });
}

}  // namespace tp::expression
