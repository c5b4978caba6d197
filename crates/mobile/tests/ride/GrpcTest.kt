// grpc-java's stubs on GrpcChannel against grpcio: through Larkwire, and through plain OkHttp, which must agree.
package ride

import io.grpc.CallOptions
import io.grpc.Channel
import io.grpc.ClientCall
import io.grpc.Context
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener
import io.grpc.Metadata
import io.grpc.MethodDescriptor
import io.grpc.MethodDescriptor.MethodType
import io.grpc.Status
import io.grpc.Status.Code
import io.grpc.stub.ClientCalls
import java.io.InputStream
import java.lang.ref.WeakReference
import java.util.concurrent.ConcurrentLinkedQueue
import java.util.concurrent.CopyOnWriteArrayList
import java.util.concurrent.TimeUnit
import kotlin.test.assertContains
import kotlin.test.assertContentEquals
import kotlin.test.assertEquals
import kotlin.test.assertIs
import kotlin.test.assertTrue
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.channels.toList
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.MaxSilence
import larkwire.Request
import larkwire.RequestException
import larkwire.grpc.GrpcChannel
import okhttp3.Call
import okhttp3.Dispatcher
import okhttp3.EventListener
import okhttp3.Interceptor
import okhttp3.Protocol
import okhttp3.RequestBody.Companion.toRequestBody
import okhttp3.Response
import okio.Buffer

private object Text : MethodDescriptor.Marshaller<String> {
    override fun stream(value: String) = value.byteInputStream()

    override fun parse(stream: InputStream) = stream.readBytes().decodeToString()
}

private fun method(name: String, type: MethodType) =
    MethodDescriptor.newBuilder(Text, Text).setFullMethodName("test.Kinds/$name").setType(type).build()

private val one = method("One", MethodType.UNARY)
private val split = method("Split", MethodType.SERVER_STREAMING)
private val join = method("Join", MethodType.CLIENT_STREAMING)
private val both = method("Both", MethodType.BIDI_STREAMING)
private val kinds = listOf(one, split, join, both)

private val text = Metadata.Key.of("x-echo", Metadata.ASCII_STRING_MARSHALLER)
private val binary = Metadata.Key.of("x-echo-bin", Metadata.BINARY_BYTE_MARSHALLER)

private class Open(val call: ClientCall<String, String>) : ClientCall.Listener<String>() {
    val messages = kotlinx.coroutines.channels.Channel<String>(Int.MAX_VALUE)
    val ready = kotlinx.coroutines.channels.Channel<Unit>(1)
    val end = CompletableDeferred<Pair<Status, Metadata>>()

    fun sendAll(vararg all: String) = apply {
        all.forEach(call::sendMessage)
        call.halfClose()
    }

    suspend fun result() = messages.toList() to end.await().first.code

    override fun onMessage(message: String) {
        messages.trySend(message)
        call.request(1)
    }

    override fun onReady() {
        ready.trySend(Unit)
    }

    override fun onClose(status: Status, trailers: Metadata) {
        messages.close()
        end.complete(status to trailers)
    }
}

private fun Channel.open(kind: MethodDescriptor<String, String>, options: CallOptions = CallOptions.DEFAULT, headers: Metadata = Metadata()) =
    Open(newCall(kind, options)).apply {
        call.start(this, headers)
        call.request(1)
    }

private fun within(seconds: Long) = CallOptions.DEFAULT.withDeadlineAfter(seconds, TimeUnit.SECONDS)

private class Seen : EventListener() {
    val protocols = CopyOnWriteArrayList<Protocol>()
    val calls = CopyOnWriteArrayList<WeakReference<Call>>()
    val ended = CopyOnWriteArrayList<WeakReference<Call>>()

    override fun callStart(call: Call) {
        calls += WeakReference(call)
    }

    override fun callEnd(call: Call) {
        ended += WeakReference(call)
    }

    override fun responseHeadersEnd(call: Call, response: Response) {
        protocols.addIfAbsent(response.protocol)
    }
}

suspend fun grpcCalls() {
    val edge = System.getenv("EDGES").substringBefore(',')
    // On a busy machine TCP can rightly win the first dial.
    val larkwire = Client(configFor(listOf(edge)).copy(tcpFallback = false))
    val seen = Seen()
    val http = trustingBuilder().eventListener(seen).also { LarkwireInterceptor.install(it, larkwire, edge) }.build()
    val channel = GrpcChannel(http, "https://$edge")
    val plain = trustingBuilder().readTimeout(75, TimeUnit.SECONDS).writeTimeout(75, TimeUnit.SECONDS).build()
    GrpcChannel(plain, "https://$edge").everyKind("plain OkHttp")
    channel.everyKind("Larkwire")

    step("a unary call with a handle runs once") { name ->
        val handle = larkwire.prepare(Request("https://$edge/test.Kinds/One", "POST"))
        for (each in listOf(handle, Handle.parse(handle.stored()))) {
            val options = CallOptions.DEFAULT.withOption(GrpcChannel.TAG, each)
            assertEquals("count $name", ClientCalls.blockingUnaryCall(channel, one, options, "count $name"))
        }
        assertEquals(listOf("ran"), records(name))
    }
    step("a tunnel ends a stream that has stated its longest silence, and no other") {
        val radio = Radio(listOf(edge))
        val near = radio.addresses.single()
        val mobile = trustingBuilder().also { LarkwireInterceptor.install(it, Client(configFor(listOf(near))), near) }.build()
        val (patient, impatient) = listOf(CallOptions.DEFAULT, CallOptions.DEFAULT.withOption(GrpcChannel.TAG, MaxSilence(3_000)))
            .map { GrpcChannel(mobile, "https://$near").open(both, it).apply { call.sendMessage("before") } }
        assertEquals(listOf("before", "before"), listOf(patient, impatient).map { it.messages.receive() })
        radio.hears = false
        assertEquals(emptyList<String>() to Code.UNAVAILABLE, impatient.result())
        radio.hears = true
        assertEquals(listOf("after") to Code.OK, patient.sendAll("after").result())
    }
    step("a writer that ignores isReady fails its stream, and not the phone's memory") { name ->
        val open = channel.open(both).apply { call.sendMessage("hang $name") }
        val megabyte = "x".repeat(1 shl 20)
        repeat(1000) { if (!open.end.isCompleted) open.call.sendMessage(megabyte) }
        assertEquals(emptyList<String>() to Code.RESOURCE_EXHAUSTED, open.result())
    }
    step("a stream whose listener fails on a message hears no later one, and does not end as OK") {
        val events = ConcurrentLinkedQueue<Runnable>()
        val open = Open(channel.newCall(split, CallOptions.DEFAULT.withExecutor(events::add).withOption(GrpcChannel.TAG, events)))
        val failing = object : SimpleForwardingClientCallListener<String>(open) {
            override fun onMessage(message: String) = if (message == "b") error("the disk is full") else super.onMessage(message)
        }
        open.call.start(failing, Metadata())
        open.call.request(3)
        open.sendAll("a,b,c")
        // The listener is behind: the whole response has been read before it hears of any.
        until { seen.ended.any { it.get()?.request()?.tag() === events } }
        until { generateSequence(events::poll).forEach(Runnable::run).run { open.end.isCompleted } }
        assertEquals(listOf("a") to Code.CANCELLED, open.result())
    }
    step("a stream whose messages an interceptor has read fails, with or without Larkwire") {
        val logging = Interceptor { it.request().body!!.writeTo(Buffer()).run { it.proceed(it.request()) } }
        val signing = Interceptor { chain ->
            val copy = Buffer().also(chain.request().body!!::writeTo).snapshot().toRequestBody(chain.request().body!!.contentType())
            chain.proceed(chain.request().newBuilder().post(copy).build())
        }
        for (client in listOf(http, plain)) for (reader in listOf(logging, signing)) {
            val open = GrpcChannel(client.newBuilder().addInterceptor(reader).build(), "https://$edge").open(join, within(20))
            assertContains("${open.sendAll("a", "b", "c").end.await().first}", "isDuplex")
        }
    }
    for (tag in listOf(null, LarkwireInterceptor.Kind.PAYMENT, LarkwireInterceptor.Kind.REPEATABLE)) {
        step("an interceptor's second try of a unary call has its trailers, but with no tag a success is refused as unknown (tag: $tag)") { name ->
            for ((order, code) in listOf("count" to Code.OK, "abort" to Code.ABORTED)) {
                var first: String? = null
                val retrying = Interceptor { chain ->
                    first = chain.proceed(chain.request()).use { it.body!!.source().readByteString(); it.trailers()["grpc-status"] }
                    chain.proceed(chain.request())
                }
                val options = tag?.let { CallOptions.DEFAULT.withOption(GrpcChannel.TAG, it) } ?: CallOptions.DEFAULT
                val retried = GrpcChannel(http.newBuilder().addInterceptor(retrying).build(), "https://$edge")
                val status = retried.open(one, options).sendAll("$order $order-$name").end.await().first
                assertEquals("${code.value()}", first)
                assertEquals(List(if (tag == LarkwireInterceptor.Kind.REPEATABLE) 2 else 1) { "ran" }, records("$order-$name"))
                val isRefused = tag == null && code == Code.OK
                assertEquals(if (isRefused) Code.UNAVAILABLE else code, status.code)
                if (!isRefused) continue
                assertIs<RequestException.OutcomeUnknown>(assertIs<LarkwireException>(status.cause).let { it.javaClass.getMethod("reported").invoke(it) })
                assertContains(status.description!!, "REPEATABLE")
            }
        }
    }
    step("open streams take none of the dispatcher's places, with or without their heads") { name ->
        val narrow = GrpcChannel(http.newBuilder().dispatcher(Dispatcher().apply { maxRequests = 1 }).build(), "https://$edge")
        val streams = listOf(narrow.open(both).apply { call.sendMessage("open") }, narrow.open(join), narrow.open(split).sendAll("hang $name"))
        assertEquals("open", streams[0].messages.receive())
        assertEquals(listOf("paid") to Code.OK, narrow.open(one, within(20)).sendAll("paid").result())
        streams.forEach { it.call.cancel("enough", null) }
    }
    step("all of gRPC went over HTTP/3, and no call is left running or in memory") {
        assertEquals(listOf(Protocol.QUIC), seen.protocols)
        until { http.dispatcher.runningCallsCount() == 0 }
        until { System.gc().run { seen.calls.all { it.get() == null } } }
    }
}

private suspend fun Channel.everyKind(way: String) {
    for (kind in kinds) {
        val about = "over $way, ${kind.type}"
        step("$about carries empty, small and large messages, with metadata and trailers") {
            for (message in listOf("", "hello", "x".repeat(3_000_000))) {
                val headers = Metadata().apply { put(text, "a b") }.apply { put(binary, byteArrayOf(0, -1)) }
                val open = open(kind, headers = headers).sendAll(message)
                assertTrue(listOf(message) to Code.OK == open.result(), "${open.end.await()}")
                assertEquals("a b", open.end.await().second[text])
                assertContentEquals(byteArrayOf(0, -1), open.end.await().second[binary])
            }
        }
        step("$about gets the server's status and message") {
            val status = open(kind).sendAll("fail").end.await().first
            assertEquals(Code.FAILED_PRECONDITION to "no café + 100%", status.code to status.description)
        }
        step("$about tells the server its deadline, and keeps it") { name ->
            assertTrue(open(kind, within(1000)).sendAll("deadline").result().first.single().toInt() in 800..1000)
            assertEquals(emptyList<String>() to Code.DEADLINE_EXCEEDED, open(kind, within(1)).sendAll("hang $name").result())
        }
        step("$about is cancelled at the server, by its caller or its context") { name ->
            for (way in listOf("caller", "context")) {
                val context = Context.current().withCancellation()
                val open = context.call { open(kind) }.apply { call.sendMessage("hang $way$name") }
                if (kind.type.clientSendsOneMessage()) open.call.halfClose()
                until { records(way + name).isNotEmpty() }
                if (way == "caller") open.call.cancel("enough", null) else context.cancel(null)
                assertEquals(emptyList<String>() to Code.CANCELLED, open.result())
                until { records(way + name) == listOf("began", "ended") }
            }
        }
    }
    val many = List(500) { "$it" }
    step("over $way, streams keep the order of many messages") {
        assertEquals(many, ClientCalls.blockingServerStreamingCall(this@everyKind, split, CallOptions.DEFAULT, many.joinToString(",")).asSequence().toList())
        assertEquals(listOf(many.joinToString(",")) to Code.OK, open(join).sendAll(*many.toTypedArray()).result())
    }
    step("over $way, each message is answered before the next, and a failure ends a stream that is still open") {
        val open = open(both)
        for (message in many) assertEquals(message, open.call.sendMessage(message).run { open.messages.receive() })
        open.call.sendMessage("fail")
        assertEquals(emptyList<String>() to Code.FAILED_PRECONDITION, open.result())
    }
    step("over $way, a writer that waits for isReady can send any amount") {
        val open = open(both)
        val message = "x".repeat(100_000)
        var echoes = 0
        repeat(300) {
            while (!open.call.isReady) open.ready.receive()
            open.call.sendMessage(message)
            while (open.messages.tryReceive().isSuccess) echoes++
        }
        assertEquals(300 to Code.OK, open.sendAll().result().run { echoes + first.size to second })
    }
    step("over $way, an unknown method and a message that is too long have their statuses") {
        assertEquals(Code.UNIMPLEMENTED, open(method("None", MethodType.UNARY)).sendAll("").result().second)
        assertEquals(Code.RESOURCE_EXHAUSTED, open(one, CallOptions.DEFAULT.withMaxInboundMessageSize(4)).sendAll("hello").result().second)
    }
}
