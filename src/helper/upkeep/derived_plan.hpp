// Finds what can be derived from a step, and cuts that into sweeps.
#pragma once

#include "common/format/derived.hpp"
#include "helper/upkeep/source.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

// The step must have its attributes, and outlive the outcome. Fails as fit_formula() does.
Result<FittedFormula> fit_to_step(const Derivation& derivation, const Step& step);

// How far beyond a tile its formula reads.
Extent halo_of(const FittedFormula& fitted);
// Of the result, along one of the grid's axes: see expression::Axis.
int64_t period_of(const FieldSpec& result, size_t axis);

// Blocks.
Result<> plan_derived(const Step& step, WindowPlan& plan);

// Those derived fields that name one of the step's own. If a whole step has an array that no expression or
// window uses, they are all: any of them may have misspelt its name.
std::vector<std::string> derived_from(const Step& step);

}  // namespace tp::upkeep
