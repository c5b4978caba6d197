/* A source of names for the C library (nsswitch.conf(5)) that knows only api.corp, as 127.0.0.11. */

#include <netdb.h>
#include <nss.h>
#include <string.h>

enum nss_status _nss_corp_gethostbyname2_r(const char *name, int family, struct hostent *host, char *buffer,
                                           size_t room, int *error, int *host_error) {
    static char address[] = {127, 0, 0, 11}, *addresses[] = {address, NULL}, *aliases[] = {NULL};
    if (family != AF_INET || strcmp(name, "api.corp") != 0) {
        *host_error = HOST_NOT_FOUND;
        return NSS_STATUS_NOTFOUND;
    }
    *host = (struct hostent){"api.corp", aliases, AF_INET, sizeof address, addresses};
    return NSS_STATUS_SUCCESS;
}
