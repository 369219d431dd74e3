#include "members.hpp"

#include <dlfcn.h>

#include <bit>
#include <cstdint>
#include <memory>
#include <numeric>

#include "refuse.hpp"

namespace tp::adios {
namespace {

// MPICH's handles are ints, and others' are pointers. Either travels in a register, and an int that is
// written through a pointer is the low half.
using Handle = uintptr_t;
static_assert(std::endian::native == std::endian::little);

constexpr Handle kWorldOfMpich = 0x44000000;  // And of those with its ABI: Intel MPI, Cray MPICH and MVAPICH.
constexpr Handle kWorldOfStandardAbi = 0x101;
// adios2::helper::CommAsMPI(const adios2::helper::Comm&)
constexpr const char* kAsMpi = "_ZN6adios26helper9CommAsMPIERKNS0_4CommE";

class Mpi {
 public:
  explicit Mpi(const char* library) : library_(dlopen(library, RTLD_LAZY | RTLD_NOLOAD), dlclose) {}

  // In the loader's own order: a program that names the world has the only live copy of it.
  [[nodiscard]] void* find(const char* name) const {
    if (void* const global = dlsym(RTLD_DEFAULT, name)) return global;
    return library_ ? dlsym(library_.get(), name) : nullptr;
  }

  template <class Returned = int, class... Args>
  Returned call(const char* name, Args... args) const {
    void* const function = find(name);
    if (function == nullptr) refuse("cannot tell which ranks have opened the file: this MPI has no {}", name);
    return reinterpret_cast<Returned (*)(Args...)>(function)(args...);
  }

  // 0 if this MPI is not known.
  [[nodiscard]] Handle world() const {
    if (void* const world = find("ompi_mpi_comm_world")) return reinterpret_cast<Handle>(world);
    if (has_standard_abi()) return kWorldOfStandardAbi;
    return find("MPIR_Dup_fn") != nullptr ? kWorldOfMpich : 0;
  }

 private:
  [[nodiscard]] bool has_standard_abi() const {
    int major = -1;
    int minor = -1;
    if (find("MPI_Abi_get_version") != nullptr) call("MPI_Abi_get_version", &major, &minor);
    return major > 0;
  }

  std::unique_ptr<void, int (*)(void*)> library_;
};

}  // namespace

std::vector<int> ranks_in_world(const char* library, const void* communicator, int size) {
  const Mpi mpi(library);
  const Handle world = mpi.world();
  if (world == 0)
    refuse(
        "cannot tell which ranks have opened the file: this MPI has neither MPICH's ABI, Open MPI's nor the "
        "standard's");
  Handle own = 0;
  Handle all = 0;
  std::vector<int> ranks(size);
  std::vector<int> in_world(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  if (mpi.call("MPI_Comm_group", mpi.call<Handle>(kAsMpi, communicator), &own) != 0 ||
      mpi.call("MPI_Comm_group", world, &all) != 0 ||
      mpi.call("MPI_Group_translate_ranks", own, size, ranks.data(), all, in_world.data()) != 0)
    refuse("cannot tell which ranks have opened the file: MPI has failed");
  mpi.call("MPI_Group_free", &own);
  mpi.call("MPI_Group_free", &all);
  return in_world;
}

}  // namespace tp::adios
