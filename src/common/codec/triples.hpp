// Vector loops for the commonest cells with components: three floats or doubles. Each takes as many whole
// words of cells as there are, and returns how many cells that is. Nothing need be aligned.
#pragma once

#include <cstddef>

namespace tp::codec {

template <class T>
struct Triples {
  // `planes` has all `count` first components, then the second ones, then the third.
  size_t (*split)(const T* cells, size_t count, T* planes);
  size_t (*join)(const T* planes, size_t count, T* cells);
  // The root of the squares, which are added in order and as doubles.
  size_t (*magnitudes)(const T* cells, size_t count, double* levels);
};

template <class T>
Triples<T> triples();

}  // namespace tp::codec
