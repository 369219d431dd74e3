// Preloaded, this fails look-ups of accounts while the file that ACCOUNTS_FAIL_IF names exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pwd.h>
#include <stdlib.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved ones.
int getpwnam_r(const char* name, struct passwd* entry, char* texts, size_t size, struct passwd** found) {
  const char* sign = getenv("ACCOUNTS_FAIL_IF");
  if (sign != NULL && access(sign, F_OK) == 0) {
    *found = NULL;
    return EIO;
  }
  return ((__typeof__(&getpwnam_r))dlsym(RTLD_NEXT, "getpwnam_r"))(name, entry, texts, size, found);
}
