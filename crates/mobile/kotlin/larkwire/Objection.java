package larkwire;

/** Why a request is left to OkHttp. */
final class Objection extends Exception {
    /** The cause that a payment fails with, since it cannot be left. */
    final Cause kind;

    Objection(Cause kind, String reason) {
        super(reason, null, false, false);
        this.kind = kind;
    }
}
