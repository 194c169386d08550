// A PKCS #11 module that forwards to SoftHSM. A fault is active while $TOKEN_DIRECTORY has a file of its name.
// The file `calls` there gets a line for each result that a test counts or awaits.
#include <dlfcn.h>
#include <limits.h>
#include <p11-kit-1/p11-kit/pkcs11.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define UNRECOGNIZED_SLOT_ID 999999

static CK_FUNCTION_LIST functions, *target;
static atomic_int running_signature_count;

static int has_fault(const char *name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("TOKEN_DIRECTORY"), name);
    return access(path, F_OK) == 0;
}

static void log_call(const char *line) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/calls", getenv("TOKEN_DIRECTORY"));
    FILE *file = fopen(path, "a");
    fprintf(file, "%s\n", line);
    fclose(file);
}

static void hang_if_faulty(void) {
    if (!has_fault("hung")) return;
    log_call("hung");
    for (;;) pause();
}

// Stands for a destructor that frees what a running call uses.
static void check_exit(void) {
    if (running_signature_count > 0 && has_fault("slow")) abort();
}

static CK_RV initialize_library(void *arguments) {
    CK_RV result = target->C_Initialize(arguments);
    if (result == CKR_OK) log_call("initialized");
    return result;
}

static CK_RV get_slot_list(CK_BBOOL has_token, CK_SLOT_ID *slots, CK_ULONG *count) {
    CK_RV result = target->C_GetSlotList(has_token, slots, count);
    if (result == CKR_OK && has_fault("unrecognized")) {
        if (slots) slots[*count] = UNRECOGNIZED_SLOT_ID;
        ++*count;
    }
    return result;
}

static CK_RV get_token_info(CK_SLOT_ID slot, CK_TOKEN_INFO *info) {
    if (slot == UNRECOGNIZED_SLOT_ID) return CKR_TOKEN_NOT_RECOGNIZED;
    CK_RV result = target->C_GetTokenInfo(slot, info);
    if (result != CKR_OK) log_call("unreadable");
    if (has_fault("final_try")) info->flags |= CKF_USER_PIN_FINAL_TRY;
    if (has_fault("count_low")) info->flags |= CKF_USER_PIN_COUNT_LOW;
    if (has_fault("blank_clock")) {
        info->flags |= CKF_CLOCK_ON_TOKEN;
        memset(info->utcTime, ' ', sizeof info->utcTime);
    }
    return result;
}

static CK_RV log_in(CK_SESSION_HANDLE session, CK_USER_TYPE user, CK_BYTE *pin, CK_ULONG length) {
    hang_if_faulty();
    CK_RV result = target->C_Login(session, user, pin, length);
    if (result == CKR_OK) log_call("accepted");
    if (result == CKR_PIN_INCORRECT) log_call("refused");
    return result;
}

static CK_RV generate_key_pair(CK_SESSION_HANDLE session, CK_MECHANISM *mechanism,
                               CK_ATTRIBUTE *public_template, CK_ULONG public_count,
                               CK_ATTRIBUTE *private_template, CK_ULONG private_count,
                               CK_OBJECT_HANDLE *public_key, CK_OBJECT_HANDLE *private_key) {
    CK_BBOOL value = has_fault("always_authenticate");
    CK_ATTRIBUTE attributes[private_count + 1];
    memcpy(attributes, private_template, private_count * sizeof *attributes);
    attributes[private_count] = (CK_ATTRIBUTE){CKA_ALWAYS_AUTHENTICATE, &value, sizeof value};
    return target->C_GenerateKeyPair(session, mechanism, public_template, public_count, attributes,
                                     private_count + 1, public_key, private_key);
}

static CK_RV sign_data(CK_SESSION_HANDLE session, CK_BYTE *data, CK_ULONG length,
                       CK_BYTE *signature, CK_ULONG *signature_length) {
    ++running_signature_count;
    hang_if_faulty();
    if (signature && has_fault("slow")) {
        log_call("slow");
        usleep(100000);
    }
    CK_RV result = target->C_Sign(session, data, length, signature, signature_length);
    --running_signature_count;
    return result;
}

CK_RV C_GetFunctionList(CK_FUNCTION_LIST **list) {
    if (!target) {
        ((CK_C_GetFunctionList)dlsym(dlopen(SOFTHSM_PATH, RTLD_NOW), "C_GetFunctionList"))(&target);
        functions = *target;
        functions.C_Initialize = initialize_library;
        functions.C_GetSlotList = get_slot_list;
        functions.C_GetTokenInfo = get_token_info;
        functions.C_Login = log_in;
        functions.C_GenerateKeyPair = generate_key_pair;
        functions.C_Sign = sign_data;
        atexit(check_exit);
    }
    *list = &functions;
    return CKR_OK;
}
