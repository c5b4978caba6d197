# The app's own rules. Larkwire's, OkHttp's, Retrofit's and those of coroutines come with them.
-keep class app.AppKt { public static void main(java.lang.String[]); }
-keep class app.Fare { *; }
-dontwarn android.**, javax.annotation.**, org.codehaus.mojo.**, org.jetbrains.annotations.**
# OkHttp 5 has these only in its package for Android.
-dontwarn org.bouncycastle.**, org.conscrypt.**, org.openjsse.**
