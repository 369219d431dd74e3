// What ADIOS2 knows and does not tell a plug-in. Nothing else depends on how version 2.12 lays out its
// objects.
#pragma once

#include <adios2/plugin/PluginEngineInterface.h>

#include <bit>

namespace tp::adios {

// Throws if ADIOS2's objects are not laid out as expected.
bool is_column_major(adios2::IO io);

// The arguments of IO::Open.
struct Opening {
  std::string path;
  int rank = 0;
  int ranks = 1;
  uint64_t members = 0;  // For a writer: see members_of().
  uint64_t count = 0;    // For a writer: see Output::count().
  std::string place;     // The path, made absolute and normal.

  [[nodiscard]] bool has_file_of(const Opening& other) const {
    return path == other.path || place == other.place;
  }
};

std::vector<adios2::Engine> engines_of(adios2::IO io);
Opening opening_of(adios2::Engine engine);
// A digest of the communicator's processes, in their order. It asks no other process. Throws for an MPI that
// is not known.
uint64_t members_of(adios2::Engine engine);
// ADIOS2 drops a plug-in's PerformDataWrite, after which the program may reuse or free its deferred arrays.
// This makes that call a PerformPuts, for one engine.
void forward_data_writes(adios2::Engine engine);
// For Engine::BetweenStepPairs, which ADIOS2 leaves false for a plug-in.
void set_in_step(adios2::Engine engine, bool is_in_step);
bool has_derived_variables(adios2::IO io);
bool has_constant_shape(const adios2::core::VariableBase& variable);

template <class T>
adios2::core::VariableBase& core_of(adios2::Variable<T> variable) {
  return *std::bit_cast<adios2::core::VariableBase*>(variable);
}

// A variable asks its engine for its extremes and its blocks' sizes. One that a plug-in defines has no
// engine, and gives zeros and the wrong block. This stands in, with the first virtual functions of
// core::Engine.
class VariableSource {
 public:
  virtual ~VariableSource() = default;

  // Has the variable ask this object, which must outlive it.
  void adopt(adios2::core::VariableBase& variable, const adios2::Dims& count);

 private:
  virtual void get_metadata() {}
  virtual void begin_step() {}
  virtual void current_step() {}
  virtual void end_step() {}
  virtual void perform_puts() {}
  virtual void perform_gets() {}
  virtual void perform_data_write() {}
  virtual void flush() {}
  virtual void buffer_size() {}
  virtual adios2::MinVarInfo* blocks(const adios2::core::VariableBase& variable, size_t step) = 0;
  virtual void one_block() {}
  virtual bool has_other_shape(const adios2::core::VariableBase&, size_t, adios2::Dims&) { return false; }
  virtual bool extremes(const adios2::core::VariableBase& variable, size_t step,
                        adios2::MinMaxStruct& found) = 0;
};

const std::string& name_of(const adios2::core::VariableBase& variable);

}  // namespace tp::adios
