package larkwire;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** What OkHttp does not show an interceptor. Fields are found by type, which differs less by version than names do. */
final class Internals {
    private static final Map<Class<?>, Field[]> FIELDS = new ConcurrentHashMap<>();
    private static final Map<List<Object>, Optional<Method>> METHODS = new ConcurrentHashMap<>();

    private Internals() {}

    /** One field of one object. */
    static final class Slot<T> {
        private final Object owner;
        private final Field field;

        private Slot(Object owner, Field field) {
            this.owner = owner;
            this.field = field;
            field.setAccessible(true);
        }

        @SuppressWarnings("unchecked")
        T get() {
            try {
                return (T) field.get(owner);
            } catch (IllegalAccessException impossible) {
                throw new AssertionError(impossible);
            }
        }

        void set(T value) {
            try {
                field.set(owner, value);
            } catch (IllegalAccessException impossible) {
                throw new AssertionError(impossible);
            }
        }
    }

    /** The field of {@code type} in {@code owner}, or null. With a depth, its internal parts are searched too. */
    static <T> Slot<T> find(Object owner, Class<?> type, int depth) {
        Field[] fields = FIELDS.computeIfAbsent(owner.getClass(), Internals::instanceFields);
        for (Field field : fields) {
            if (field.getType() == type) {
                return new Slot<>(owner, field);
            }
        }
        for (Field field : depth > 0 ? fields : new Field[0]) {
            boolean isInternal = field.getType().getName().startsWith("okhttp3.internal.");
            Object part = isInternal ? new Slot<>(owner, field).get() : null;
            Slot<T> found = part == null ? null : find(part, type, depth - 1);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    private static Field[] instanceFields(Class<?> type) {
        return Arrays.stream(type.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .toArray(Field[]::new);
    }

    /** Whether {@code item} is in a collection that is a field of {@code owner}. */
    static boolean holds(Object owner, Object item) {
        return Arrays.stream(FIELDS.computeIfAbsent(owner.getClass(), Internals::instanceFields))
                .map(field -> new Slot<>(owner, field).get())
                .anyMatch(value -> value instanceof Collection && ((Collection<?>) value).contains(item));
    }

    /** Whether {@code owner} has a field of this name that is true. */
    static boolean isSet(Object owner, String name) {
        return Arrays.stream(FIELDS.computeIfAbsent(owner.getClass(), Internals::instanceFields))
                .anyMatch(field -> field.getName().equals(name) && Boolean.TRUE.equals(new Slot<>(owner, field).get()));
    }

    /** Sets to true each field of {@code owner} whose name matches {@code names}. */
    static void raise(Object owner, String names) {
        Arrays.stream(FIELDS.computeIfAbsent(owner.getClass(), Internals::instanceFields))
                .filter(field -> field.getName().matches(names))
                .forEach(field -> new Slot<>(owner, field).set(true));
    }

    /** Calls a method that only some versions have. Returns null if this one lacks it. */
    static Object call(Object target, Class<?> owner, String name, Class<?>[] types, Object... arguments) {
        Optional<Method> method = METHODS.computeIfAbsent(Arrays.asList(owner, name), unused -> method(owner, name, types));
        try {
            return method.isPresent() ? method.get().invoke(target, arguments) : null;
        } catch (IllegalAccessException impossible) {
            throw new AssertionError(impossible);
        } catch (InvocationTargetException failure) {
            throw new IllegalStateException(failure.getCause());
        }
    }

    private static Optional<Method> method(Class<?> owner, String name, Class<?>[] types) {
        try {
            Method method = owner.getDeclaredMethod(name, types);
            method.setAccessible(true);
            return Optional.of(method);
        } catch (NoSuchMethodException absent) {
            return Optional.empty();
        }
    }
}
