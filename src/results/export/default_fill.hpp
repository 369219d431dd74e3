// In an array that names no `_FillValue`, netCDF's tools take a default number for no data, such as 65535 in
// uint16. Only an export's cells tell whether that would hide one, so they are watched as they are written.
#pragma once

#include <bitset>
#include <mutex>

#include "results/export/chunks.hpp"

namespace tp {

// NC_FILL_SHORT and the others, for a type of integers. A long double holds each exactly.
long double default_fill_of(Dtype dtype);

// Thread-safe. Variables are given by their positions in the dataset, which must outlive it.
class DefaultFillWatch {
 public:
  // `has_fill_value` says which variables the export gives one. Those are not watched.
  DefaultFillWatch(const Dataset& dataset, const std::function<bool(size_t variable)>& has_fill_value);

  void add(const TileValues& tile);

  // These two are for when all tiles have been added.
  [[nodiscard]] bool hides_a_cell(size_t variable) const;
  // A number of its type, near the default, that no cell has.
  [[nodiscard]] std::optional<long double> unused_number(size_t variable) const;

 private:
  using Seen =
      std::bitset<65536>;  // By distance from that end of the type's range at which the default lies.

  const Dataset& dataset_;
  std::mutex mutex_;
  std::map<size_t, Seen> seen_;
};

}  // namespace tp
