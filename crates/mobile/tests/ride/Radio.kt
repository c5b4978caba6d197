package ride

import java.net.BindException
import java.net.DatagramPacket
import java.net.DatagramSocket
import java.net.InetAddress
import java.net.InetSocketAddress
import java.net.Socket
import java.net.SocketAddress
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicLong
import kotlin.concurrent.thread

private val loopback = InetAddress.getByName("127.0.0.1")

/** All that one phone sends and gets. It carries UDP to each of [targets], and refuses TCP. */
class Radio(targets: List<String>) {
    @Volatile
    var sends = true

    @Volatile
    var hears = true
    val bytesSent = AtomicLong()

    private val flows = ConcurrentHashMap<Pair<SocketAddress, SocketAddress>, DatagramSocket>()

    /** They keep other programs from listening on these ports. */
    private val tcpPorts = mutableListOf<Socket>()

    /** What the phone dials in place of each target. */
    val addresses = targets.map { "127.0.0.1:" + relay(InetSocketAddress(loopback, it.substringAfter(':').toInt())) }

    /** Nothing passes any more for the sockets that the phone has now. */
    fun loseNetwork() = flows.values.forEach(DatagramSocket::close)

    private fun relay(target: SocketAddress): Int {
        val near = DatagramSocket(0, loopback)
        try {
            tcpPorts += Socket().apply { bind(near.localSocketAddress) }
        } catch (_: BindException) {
            return near.use { relay(target) }
        }
        near.onPacket { packet ->
            val phone = packet.socketAddress
            val far = flows.computeIfAbsent(phone to target) {
                DatagramSocket(0, loopback).apply { onPacket { if (hears) near.send(it.apply { socketAddress = phone }) } }
            }
            if (sends) {
                bytesSent.addAndGet(packet.length.toLong())
                far.send(packet.apply { socketAddress = target })
            }
        }
        return near.localPort
    }
}

private fun DatagramSocket.onPacket(pass: (DatagramPacket) -> Unit) = thread(isDaemon = true) {
    val buffer = ByteArray(65536)
    while (!isClosed) runCatching { pass(DatagramPacket(buffer, buffer.size).also(::receive)) }
}
