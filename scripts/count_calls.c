// The tracer of order_functions.py, loaded with LD_PRELOAD. In a node's process on x86-64, it sets a
// one-shot breakpoint on every function each second, and counts the hits in the file COUNT_FILE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define BREAKPOINT 0xcc

// The file has one entry per function, in ascending order of address.
typedef struct {
    uint32_t address;
    uint32_t hit_count;
} Entry;

static Entry *entries;
static size_t entry_count;
static uint8_t *load_address, *first_bytes;

static int compare_address(const void *address, const void *entry) {
    return (int)((const uint8_t *)address - load_address - ((const Entry *)entry)->address);
}

static void handle_breakpoint(int signal, siginfo_t *info, void *context) {
    (void)signal;
    (void)info;
    uint8_t *address = (uint8_t *)--((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    Entry *entry = bsearch(address, entries, entry_count, sizeof(Entry), compare_address);
    __atomic_add_fetch(&entry->hit_count, 1, __ATOMIC_RELAXED);
    *address = first_bytes[entry - entries];
}

static void set_breakpoints(void) {
    for (size_t index = 0; index < entry_count; index++) {
        load_address[entries[index].address] = BREAKPOINT;
    }
}

static void *reset_breakpoints(void *unused) {
    while (1) {
        sleep(1);
        set_breakpoints();
    }
    return unused;
}

__attribute__((constructor)) static void start_tracing(int argument_count, char **arguments) {
    if (argument_count < 3 || (strcmp(arguments[1], "node") && strcmp(arguments[2], "scenario-node"))) {
        return;
    }
    int file = open(getenv("COUNT_FILE"), O_RDWR);
    size_t byte_count = lseek(file, 0, SEEK_END);
    entries = mmap(NULL, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    entry_count = byte_count / sizeof(Entry);
    load_address = (uint8_t *)_r_debug.r_map->l_addr;
    first_bytes = malloc(entry_count);
    for (size_t index = 0; index < entry_count; index++) {
        first_bytes[index] = load_address[entries[index].address];
    }
    uint32_t start = entries[0].address & -getpagesize(), end = entries[entry_count - 1].address + 1;
    mprotect(load_address + start, end - start, PROT_READ | PROT_WRITE | PROT_EXEC);
    sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = handle_breakpoint, .sa_flags = SA_SIGINFO}, NULL);
    set_breakpoints();
    pthread_create(&(pthread_t){0}, NULL, reset_breakpoints, NULL);
}
