package larkwire;

/** Why a request is left to OkHttp. */
final class Objection extends Exception {
    /** The cause that a payment fails with, since it cannot be left. */
    final Cause kind;
    /** Its host is none of Larkwire's. */
    final boolean isForeign;

    Objection(Cause kind, String reason) {
        this(kind, reason, false);
    }

    private Objection(Cause kind, String reason, boolean isForeign) {
        super(reason, null, false, false);
        this.kind = kind;
        this.isForeign = isForeign;
    }

    static Objection foreign(String reason) {
        return new Objection(Cause.INVALID_REQUEST, reason, true);
    }
}
