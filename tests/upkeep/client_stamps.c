/* Preloaded, it makes a local disk look like Lustre, which dates a touched folder by the client's clock. */
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <time.h>
#include <unistd.h>

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved. */
int fstat(int file, struct stat* status) {
  const int result = (int)syscall(SYS_fstat, file, status);
  if (result == 0 && S_ISDIR(status->st_mode)) status->st_ctime = time(NULL);
  return result;
}

int fstatfs(int file, struct statfs* system) {
  const int result = (int)syscall(SYS_fstatfs, file, system);
  if (result == 0) system->f_type = 0x0BD00BD0;
  return result;
}
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */
