#include "internals.hpp"

#include <dlfcn.h>
#include <link.h>

#include <unordered_map>

#include "common/base/digest.hpp"
#include "members.hpp"
#include "types.hpp"

// ADIOS2 exports these three functions, and installs no header for them.
namespace adios2::helper {
class Comm {
 public:
  [[nodiscard]] int Rank() const;
  [[nodiscard]] int Size() const;
  void* implementation;
};
}  // namespace adios2::helper

class adios2::core::VariableBase {
 public:
  [[nodiscard]] bool IsConstantDims() const noexcept;
};

namespace tp::adios {
namespace {

// Each has the members of ADIOS2's class, up to the last that is needed.
struct CoreIo {
  void* adios;
  std::shared_ptr<void> group;
  std::string name;
  std::string language;
  adios2::ArrayOrdering order;
  adios2::Params parameters;
  std::vector<adios2::Params> transports;
  std::string engine_type;
  bool is_streaming;
  size_t step;
  std::unordered_map<std::string, void*> operations;
  bool has_prefixes, is_configured, is_declared;
  adios2::IOMode mode;
  std::unordered_map<std::string, void*> variables;
#ifdef ADIOS2_HAVE_DERIVED_VARIABLE
  std::unordered_map<std::string, void*> derived_variables;
#endif
  std::map<std::string, void*> attributes;
  std::map<std::string, std::shared_ptr<void>> engines;
};

struct CoreEngine {
  void* const* virtual_functions;
  std::string type;
  void* io;
  std::string name;
  adios2::Mode mode;
  bool asks_for_operators;
  adios2::helper::Comm communicator;
  void* user_options;
  adios2::StepStatus status;
  bool is_closed;
  size_t steps;
  bool is_open, is_verbose, has_locked_definitions, has_locked_selections, is_in_step;
};

struct CoreVariable {
  void* virtual_functions;
  std::string name;
  adios2::DataType type;
  size_t element_size;
  bool writes_data;
  adios2::MemorySpace memory_space;
  adios2::ShapeID kind;
  size_t block;
  adios2::SelectionType selection;
  bool is_value;
  adios2::Dims shape, start, count, memory_start, memory_count;
  bool as_joined, as_local_value, has_random_access, is_first_step;
  std::vector<std::shared_ptr<void>> operations;
  size_t first_available_step, available_steps, first_step, steps, joined_axis, index_start;
  void* engine;
};

const CoreIo& core_io(adios2::IO io) { return *std::bit_cast<const CoreIo*>(io); }

void require_layout(bool matches) {
  if (!matches)
    refuse("the engine was built for another ADIOS2: build it against the one that this program uses");
}

bool is_function(const void* address, std::string_view name) {
  Dl_info found{};
  return dladdr(address, &found) != 0 && found.dli_sname != nullptr &&
         std::string_view(found.dli_sname).find(name) != std::string_view::npos;
}

// A copy of the virtual functions of ADIOS2's PluginEngine. It is never freed, as engines may outlast
// statics.
void* const* with_data_writes(void* const* functions) {
  constexpr size_t kPerformPuts = 6;
  constexpr size_t kPerformDataWrite = 8;
  Dl_info table{};
  void* symbol = nullptr;
  require_layout(dladdr1(functions, &table, &symbol, RTLD_DL_SYMENT) != 0 && symbol != nullptr &&
                 is_function(functions[kPerformPuts], "PerformPuts"));
  void* const* const first = static_cast<void**>(table.dli_saddr);
  const size_t count = static_cast<const ElfW(Sym)*>(symbol)->st_size / sizeof(void*);
  void** const copy = new void*[count];
  std::copy_n(first, count, copy);
  void** const patched = copy + (functions - first);
  patched[kPerformDataWrite] = patched[kPerformPuts];
  return patched;
}

}  // namespace

bool is_column_major(adios2::IO io) {
  // Any other member that lay in the place of this count would be an address.
  constexpr size_t kMostEngines = 1 << 16;
  const CoreIo& core = core_io(io);
  require_layout(core.name.size() == io.Name().size() && core.parameters.size() == io.Parameters().size() &&
                 core.engine_type.size() == io.EngineType().size() &&
                 core.attributes.size() == io.AvailableAttributes().size() &&
                 core.engines.size() < kMostEngines);
  return core.order == adios2::ArrayOrdering::ColumnMajor;
}

std::vector<adios2::Engine> engines_of(adios2::IO io) {
  std::vector<adios2::Engine> engines;
  for (const auto& [path, engine] : core_io(io).engines)
    engines.push_back(std::bit_cast<adios2::Engine>(engine.get()));
  return engines;
}

Opening opening_of(adios2::Engine engine) {
  const CoreEngine& core = *std::bit_cast<const CoreEngine*>(engine);
  require_layout(core.name.size() == engine.Name().size() && core.mode == engine.OpenMode());
  return {engine.Name(), core.communicator.Rank(), core.communicator.Size()};
}

uint64_t members_of(adios2::Engine engine) {
  const adios2::helper::Comm& communicator = std::bit_cast<const CoreEngine*>(engine)->communicator;
  if (communicator.Size() == 1) return 0;
  // The library that implements the communicator is the one that knows this MPI.
  Dl_info library{};
  require_layout(dladdr(*static_cast<void* const*>(communicator.implementation), &library) != 0);
  const std::vector<int> ranks = ranks_in_world(library.dli_fname, &communicator, communicator.Size());
  return checksum(std::as_bytes(std::span(ranks)));
}

void forward_data_writes(adios2::Engine engine) {
  CoreEngine& core = *std::bit_cast<CoreEngine*>(engine);
  static void* const* const functions = with_data_writes(core.virtual_functions);
  core.virtual_functions = functions;
}

void set_in_step(adios2::Engine engine, bool is_in_step) {
  CoreEngine& core = *std::bit_cast<CoreEngine*>(engine);
  require_layout(core.is_open && core.is_verbose == (core.communicator.Rank() == 0));
  core.is_in_step = is_in_step;
  require_layout(engine.BetweenStepPairs() == is_in_step);
}

bool has_derived_variables([[maybe_unused]] adios2::IO io) {
#ifdef ADIOS2_HAVE_DERIVED_VARIABLE
  return !core_io(io).derived_variables.empty();
#else
  return false;
#endif
}

bool has_constant_shape(const adios2::core::VariableBase& variable) { return variable.IsConstantDims(); }

void VariableSource::adopt(adios2::core::VariableBase& variable, const adios2::Dims& count) {
  auto& core = reinterpret_cast<CoreVariable&>(variable);
  require_layout(core.steps == 1 && core.engine == nullptr && core.count == count);
  core.available_steps = 1;
  core.engine = this;
}

const std::string& name_of(const adios2::core::VariableBase& variable) {
  return reinterpret_cast<const CoreVariable&>(variable).name;
}

}  // namespace tp::adios
