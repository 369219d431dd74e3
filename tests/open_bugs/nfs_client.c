// Preloaded, this makes the folder NFS_ROOT like NFS in two respects. A folder that is made again at its path
// has its old inode number, even if the old one is open. And one that was removed gives ESTALE, not ENOENT.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))

static int is_on_nfs(int file, char path[PATH_MAX]) {
  char link[32];
  (void)snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const ssize_t size = readlink(link, path, PATH_MAX - 1);
  path[size < 0 ? 0 : size] = 0;
  const char* root = getenv("NFS_ROOT");
  return root != NULL && strncmp(path, root, strlen(root)) == 0;
}

static int fail_in(int folder) {
  const int error = errno;
  char path[PATH_MAX];
  struct stat status;
  const int is_stale =
      error == ENOENT && REAL(fstat)(folder, &status) == 0 && status.st_nlink == 0 && is_on_nfs(folder, path);
  errno = is_stale ? ESTALE : error;
  return -1;
}

static void number_by_path(int file, struct stat* status) {
  char path[PATH_MAX];
  if (!S_ISDIR(status->st_mode) || !is_on_nfs(file, path)) return;
  status->st_ino = 0;
  for (const char* at = path; *at != 0 && strcmp(at, " (deleted)") != 0; ++at)
    status->st_ino = status->st_ino * 1000003 + (unsigned char)*at;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved ones.
int fstat(int file, struct stat* status) {
  if (REAL(fstat)(file, status) < 0) return -1;
  number_by_path(file, status);
  return 0;
}

int fstatat(int folder, const char* name, struct stat* status, int flags) {
  if (*name == 0) return fstat(folder, status);
  if (REAL(fstatat)(folder, name, status, flags) < 0) return fail_in(folder);
  const int file = REAL(openat)(folder, name, O_PATH | O_CLOEXEC);
  if (file < 0) return 0;
  number_by_path(file, status);
  return close(file);
}

int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const int file = REAL(openat)(folder, name, flags, has_mode ? va_arg(rest, mode_t) : 0);
  va_end(rest);
  return file < 0 ? fail_in(folder) : file;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
