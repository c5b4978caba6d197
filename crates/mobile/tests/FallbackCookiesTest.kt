// The scope of the fallback host's cookies. The live fallback host is an IP address, which has no parent domain.
package larkwire

import kotlin.test.assertEquals
import okhttp3.Cookie

fun assertFallbackCookiesKeepTheirScope() {
    val own = Fallback.originOf("api.rides.test")
    val cases = listOf(
        Triple("origin.rides.test", "origin.rides.test", "api.rides.test"),
        Triple("origin.rides.test", ".Origin.rides.test", "api.rides.test"),
        Triple("origin.rides.test", "rides.test", "rides.test"),
        Triple("api.spare.test", "spare.test", "rides.test"),
        Triple("api.eu.spare.test", "spare.test", "rides.test"),
    )
    for ((host, domain, expected) in cases) {
        val response = okhttp3.Response.Builder().request(okhttp3.Request.Builder().url(own).build())
            .protocol(okhttp3.Protocol.HTTP_2).code(200).message("").header("Set-Cookie", "session=7; Domain=$domain; Path=/")
        val kept = Cookie.parseAll(own, Fallback(own, host).toKeep(response.build()).headers()).single()
        assertEquals("session=7; domain=$expected; path=/", "$kept")
    }
}
