package larkwire;

/** What OkHttp may do by itself after a response. Its authenticator is always asked. */
enum FollowUp {
    ANY,
    /** It may follow a redirect, but not repeat the request, as it would after a 408 or a 503. */
    REDIRECT,
    NONE;

    /** The response as OkHttp's follow-ups have to see it, so that they do no more than that. */
    okhttp3.Response disguise(okhttp3.Response response) {
        if (this != ANY && (response.code() == 408 || response.code() == 503)) {
            return response.newBuilder().header("Retry-After", "1").build();
        }
        if (this == NONE && response.isRedirect()) {
            return response.newBuilder().removeHeader("Location").build();
        }
        return response;
    }
}
