// What a statistic of a field is called, how it is stored, and how far off it may be. No I/O.
#pragma once

#include "common/format/no_data.hpp"
#include "helper/upkeep/window.hpp"

namespace tp::upkeep {

std::string output_name(const FieldSpec& field, Statistic statistic);

// Its `scale_factor`, or 1.
double scale_in(const Attributes& attributes);

// All but its bound.
FieldSpec output_field(const WindowInput& input, Statistic statistic);
Attributes output_attributes(const WindowInput& input, Statistic statistic, Attributes of_input);

// What bounds depend on, over some or all of a field's cells.
struct Magnitudes {
  double lowest = 0;  // As in InputResult.
  double highest = 0;
  double variance = 0;  // The largest.
};

// It adds at most a quarter to the error that the snapshots bring.
CodecSettings output_coding(const WindowInput& input, Statistic statistic, const Magnitudes& of_tile);

// Sets the bound on the distance from the exact statistic of the values that were sent.
void set_bound(const WindowInput& input, Statistic statistic, const Magnitudes& of_field, FieldSpec& output);

NoData no_data_of(const WindowInput& input, Statistic statistic);

}  // namespace tp::upkeep
