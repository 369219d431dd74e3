// The program's `new` and `delete`. A message makes dozens of small objects, which come and go in bursts, and
// glibc keeps only 7 of a size at hand. Here each thread keeps more. All memory is still malloc's, so either
// kind of `delete` may end an object, on any thread.
#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace {

constexpr size_t kShelves = 64;
constexpr size_t kShelfBytes = size_t{64} << 10;

struct Spare {
  Spare* next;
};

struct Shelf {
  Spare* top;
  size_t bytes;
};

// The sizes are those that malloc rounds to: 24, 40, 56 and so on.
constexpr size_t shelf_for(size_t size) { return size <= 24 ? 0 : (size - 9) / 16; }
constexpr size_t size_on(size_t shelf) { return 24 + 16 * shelf; }

// Never emptied: the program's threads last about as long as it does.
thread_local std::array<Shelf, kShelves> shelves;

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc)
void* operator new(size_t size) {
  if (const size_t index = shelf_for(size); index < kShelves) {
    size = size_on(index);
    if (Shelf& shelf = shelves[index]; shelf.top != nullptr) {
      shelf.bytes -= size;
      return std::exchange(shelf.top, shelf.top->next);
    }
  }
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}

void operator delete(void* memory) noexcept { std::free(memory); }

void operator delete(void* memory, size_t size) noexcept {
  const size_t index = shelf_for(size);
  if (memory == nullptr || index >= kShelves || shelves[index].bytes >= kShelfBytes) return std::free(memory);
  shelves[index] = {new (memory) Spare{shelves[index].top}, shelves[index].bytes + size_on(index)};
}
// NOLINTEND(cppcoreguidelines-no-malloc)
#endif
