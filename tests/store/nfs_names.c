// Makes each process a separate NFS client of the folder NFS_ROOT, in one respect: it remembers which folder
// a name led to. As nfs(5) says of the default lookupcache=all, that holds until the parent's attributes
// expire, here after NFS_SECONDS (acdirmin is 30). The mock is kinder than Linux: it never remembers a file
// or an absent name, and it forgets a parent's names when the process opens that parent without O_PATH or
// changes anything in it, and a folder's name as soon as the folder is removed.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct {
  ino_t parent;
  char name[256];
  int folder;
  time_t since;
} names[256];  // folder 0: unused
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static struct stat status_of(int file) {
  struct stat status = {0};
  syscall(SYS_fstat, file, &status);
  return status;
}

static int is_on_nfs(int at, const char* name) {
  char link[40], path[4096];
  const char* root = getenv("NFS_ROOT");
  if (!root || at < 0 || *name == '/' || !*name) return 0;
  sprintf(link, "/proc/self/fd/%d", at);
  return readlink(link, path, sizeof path) >= (ssize_t)strlen(root) && strncmp(path, root, strlen(root)) == 0;
}

static void forget_names_in(int folder) {
  const ino_t parent = status_of(folder).st_ino;
  pthread_mutex_lock(&lock);
  for (int i = 0; i < 256; ++i)
    if (names[i].folder && names[i].parent == parent) close(names[i].folder), names[i].folder = 0;
  pthread_mutex_unlock(&lock);
}

// A new descriptor of the folder `name` in `at`, or -1.
static int look_up(int at, const char* name) {
  const ino_t parent = status_of(at).st_ino;
  int found = -1, unused = -1;
  pthread_mutex_lock(&lock);
  for (int i = 0; i < 256; ++i) {
    if (names[i].folder &&
        (time(0) - names[i].since >= atoi(getenv("NFS_SECONDS")) || !status_of(names[i].folder).st_nlink))
      close(names[i].folder), names[i].folder = 0;
    if (!names[i].folder)
      unused = i;
    else if (names[i].parent == parent && !strcmp(names[i].name, name))
      found = fcntl(names[i].folder, F_DUPFD_CLOEXEC, 3);
  }
  if (found < 0) {
    found = syscall(SYS_openat, at, name, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (found >= 0 && unused >= 0 && strcmp(name, ".") != 0 && strcmp(name, "..") != 0) {
      names[unused].parent = parent, names[unused].since = time(0);
      names[unused].folder = fcntl(found, F_DUPFD_CLOEXEC, 3);
      snprintf(names[unused].name, 256, "%s", name);
    }
  }
  const int error = errno;
  pthread_mutex_unlock(&lock);
  errno = error;
  return found;
}

// Opens the folder that has the path's last part, which goes to `last`. With `enters`, a folder is its own
// ".".
static int walk(int at, const char* path, char* last, int enters) {
  int folder = fcntl(at, F_DUPFD_CLOEXEC, 3);
  for (;;) {
    const size_t size = strcspn(path, "/");
    snprintf(last, 256, "%.*s", (int)size, path);
    path += size + strspn(path + size, "/");
    if (!*path && !enters) return folder;
    const int next = look_up(folder, last);
    if (next < 0 && !*path) return folder;
    const int error = errno;
    close(folder);
    errno = error;
    if ((folder = next) < 0) return -1;
    if (!*path) return strcpy(last, "."), folder;
  }
}

#define THROUGH_CACHE(enters, changes, call)              \
  char last[256];                                         \
  if (!is_on_nfs(at, name)) return call;                  \
  if ((at = walk(at, name, last, enters)) < 0) return -1; \
  name = last;                                            \
  const int result = call, error = errno;                 \
  if (changes) forget_names_in(at);                       \
  close(at);                                              \
  errno = error;                                          \
  return result

int openat(int at, const char* name, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const int mode = va_arg(more, int);
  va_end(more);
  THROUGH_CACHE(1, (flags & O_CREAT) || (!strcmp(name, ".") && !(flags & O_PATH)),
                syscall(SYS_openat, at, name, flags, mode));
}
int fstatat(int at, const char* name, struct stat* status, int flags) {
  THROUGH_CACHE(1, 0, syscall(SYS_newfstatat, at, name, status, flags));
}
int faccessat(int at, const char* name, int mode, int flags) {
  THROUGH_CACHE(1, 0, syscall(SYS_faccessat2, at, name, mode, flags));
}
int mkdirat(int at, const char* name, mode_t mode) {
  THROUGH_CACHE(0, 1, syscall(SYS_mkdirat, at, name, mode));
}
int unlinkat(int at, const char* name, int flags) {
  THROUGH_CACHE(0, 1, syscall(SYS_unlinkat, at, name, flags));
}
